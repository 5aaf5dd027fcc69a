#include "edge/admission/capacity_estimator.h"

#include <utility>

#include "protocol/datagram.h"

namespace twinrender {
namespace {

/// Paced frames cost more, so arrivals leave further slack under a quota.
constexpr double quota_arrival_share = 0.9;
/// What H.264 takes, the slowest of the built-in codecs. See journal/h264.md.
constexpr double encoding_s_per_pixel = 10e-9;
constexpr double handshake_load_min = 0.02;
constexpr double handshake_load_max = 0.3;

}  // namespace

double get_expected_frame_cost_s(const EdgeSettings& settings, const GameProfile& profile) {
  return 1e-6 * (1.0 + profile.expected_frame_cost_us + settings.render_extra_cost + settings.render_serial_cost);
}

double get_expected_worker_cost_s(const EdgeSettings& settings, const GameProfile& profile) {
  const double frame_cost_s = get_expected_frame_cost_s(settings, profile);
  const double h264_cost_s = encoding_s_per_pixel * static_cast<double>(profile.frame_format.get_luma_size());
  const double worker_cost_s = profile.has_inline_renderers
                                   ? frame_cost_s
                                   : std::min(frame_cost_s, 1e-6 * GameProfile{}.expected_frame_cost_us + h264_cost_s);
  // The operator chooses the codec, so the game's figure may omit it.
  const std::string& codec_name = settings.codec_name.empty() ? profile.default_codec_name : settings.codec_name;
  return codec_name == "h264" ? std::max(worker_cost_s, h264_cost_s) : worker_cost_s;
}

CapacityEstimator::CapacityEstimator(const EdgeSettings& settings, const GameProfile& profile)
    : max_sessions_(settings.max_sessions),
      worker_count_(static_cast<double>(settings.worker_count)),
      is_enabled_(settings.is_admission_enabled),
      worker_time_(get_expected_worker_cost_s(settings, profile), worker_count_, settings.utilization_max),
      gateway_time_(0, 1, settings.utilization_max),
      cpu_time_(get_expected_frame_cost_s(settings, profile), HostSample{}.core_count, settings.utilization_max),
      device_time_(1e-6 * profile.expected_device_cost_us, 1, settings.utilization_max),
      egress_(datagram_size_max, HostSample{}.link_bytes_per_s, settings.utilization_max) {}

void CapacityEstimator::record_sample(const LoadSample& sample, double allowed_core_count) {
  const HostSample& host = sample.host;
  const WorkTotals& work = sample.work;
  // Handshakes yield to frames, so a flood of requests must not make the site shed its sessions.
  const auto exclude_handshakes = [&](Duration time) {
    return to_seconds(std::max(time - host.handshake_time, Duration{}));
  };
  // Stolen time lowers the capacity while it lasts, but predicts no later peak of the sessions' cost.
  const bool has_stolen_time = host.cpu_time > Duration{} && host.cpu_time < work.busy_time;
  worker_time_.record_usage(sample, exclude_handshakes(work.busy_time), worker_count_,
                            has_stolen_time ? to_seconds(host.cpu_time) / to_seconds(work.busy_time) : 1);
  LoadSample relayed_sample{.interval = sample.interval, .work = work, .has_arrival_burst = sample.has_arrival_burst};
  if (relayed_count_ > 0) {
    for (std::uint64_t* count : {&relayed_sample.work.frame_count, &relayed_sample.work.tick_count}) {
      *count = *count * relayed_count_ / (relayed_count_ + native_count_);
    }
  }
  gateway_time_.record_usage(relayed_sample, to_seconds(host.gateway_time), 1);
  stated_core_count_ = host.core_count;
  const RendererWork& renderers = sample.renderer_work;
  LoadSample cpu_sample{.interval = sample.interval,
                        .work = work,
                        .has_arrival_burst = sample.has_arrival_burst,
                        .is_full = sample.is_full};
  if (work.frame_count > 0) {
    cpu_sample.work.frame_count += std::llround(renderers.omitted_frame_count);
  }
  cpu_time_.record_usage(cpu_sample,
                         exclude_handshakes(host.cpu_time - host.gateway_other_time - renderers.background_cpu_time) +
                             to_seconds(renderers.external_cpu_time),
                         std::min(host.core_count, allowed_core_count));
  device_time_.record_usage(sample, to_seconds(renderers.device_time), 1);
  egress_.record_usage(sample, static_cast<double>(work.sent_byte_count), host.link_bytes_per_s);
}

double CapacityEstimator::get_handshake_load() const {
  const double spare_load =
      std::min(worker_time_.get_peak_spare_load() / worker_count_, cpu_time_.get_peak_spare_load());
  return std::clamp(spare_load / 2, handshake_load_min, handshake_load_max);
}

std::uint32_t CapacityEstimator::limit_instance_count(double instance_count) const {
  return is_enabled_ ? static_cast<std::uint32_t>(std::min<double>(max_sessions_, instance_count))
                     : std::numeric_limits<std::int32_t>::max();
}

CapacityEstimate CapacityEstimator::get_estimate(bool is_relayed) const {
  const std::uint32_t configured_count = limit_instance_count(max_sessions_);
  CapacityEstimate estimate{.instance_count_max = configured_count,
                            .peak_cost_instance_count_max = configured_count,
                            .limit_name = "max_sessions"};
  for (const auto& [name, resource] :
       {std::pair{"workers", &worker_time_}, std::pair{"gateway", &gateway_time_}, std::pair{"cpu", &cpu_time_},
        std::pair{"device", &device_time_}, std::pair{"egress", &egress_}}) {
    if (resource == &gateway_time_ && !is_relayed) {
      continue;
    }
    const auto exempt_count = static_cast<double>(resource == &gateway_time_ ? native_count_ : 0);
    const bool is_quota = resource == &cpu_time_ && stated_core_count_ < worker_count_;
    const double peak_count =
        exempt_count + resource->get_peak_cost_instance_count_max() * (is_quota ? quota_arrival_share : 1);
    const double count = resource == &cpu_time_ && are_cores_saturated_
                             ? resource->get_saturated_instance_count_max()
                             : exempt_count + resource->get_instance_count_max();
    const double slack_ratio = resource == &worker_time_ ? worker_overload_slack_ratio : shared_overload_slack_ratio;
    estimate.overload_instance_count_max = std::min(
        estimate.overload_instance_count_max, exempt_count + resource->get_overload_instance_count_max(slack_ratio));
    if (limit_instance_count(count) < estimate.instance_count_max) {
      estimate.instance_count_max = limit_instance_count(count);
      estimate.is_measured = true;
      estimate.limit_name = name;
    }
    estimate.peak_cost_instance_count_max =
        std::min(estimate.peak_cost_instance_count_max, limit_instance_count(peak_count));
    estimate.is_saturated |= resource->is_saturated();
  }
  if (const std::uint32_t count = limit_instance_count(renderer_count_max_); count < estimate.instance_count_max) {
    estimate.instance_count_max = count;
    estimate.is_measured = true;
    estimate.limit_name = "memory";
  }
  if (is_enabled_) {
    estimate.join_instance_count_max = estimate.optional_instance_count_max =
        std::min(worker_time_.get_arrival_instance_count_max(), cpu_time_.get_arrival_instance_count_max());
  }
  return estimate;
}

}  // namespace twinrender
