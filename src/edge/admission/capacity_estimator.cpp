#include "edge/admission/capacity_estimator.h"

#include <numeric>
#include <utility>

#include "edge/admission/health_monitor.h"
#include "protocol/datagram.h"

namespace twinrender {
namespace {

/// Late frames for a shorter time are a burst of stolen time. CpuProbe finds the end of an outage.
constexpr MeasuredSupply::Settings cpu_supply_settings{500ms, MeasuredSupply::doubling_age};
/// A link delivers at its full speed between two samples that both find a queue.
constexpr MeasuredSupply::Settings egress_supply_settings{0s, 2s};
constexpr double handshake_load_min = 0.02;
constexpr double handshake_load_max = 0.3;

double get_expected_frame_cost_s(const EdgeSettings& settings, const GameProfile& profile) {
  return 1e-6 * (1.0 + profile.expected_frame_cost_us + settings.render_extra_cost + settings.render_serial_cost);
}

}  // namespace

CapacityEstimator::CapacityEstimator(const EdgeSettings& settings, const GameProfile& profile)
    : max_sessions_(settings.max_sessions),
      worker_count_(static_cast<double>(settings.worker_count)),
      utilization_max_(settings.utilization_max),
      is_enabled_(settings.is_admission_enabled),
      worker_time_(get_expected_frame_cost_s(settings, profile), worker_count_, settings.utilization_max),
      cpu_time_(get_expected_frame_cost_s(settings, profile), HostSample{}.core_count, settings.utilization_max,
                cpu_supply_settings),
      egress_(datagram_size_max, HostSample{}.link_bytes_per_s, settings.utilization_max, egress_supply_settings) {}

void CapacityEstimator::record_sample(const LoadSample& sample, bool has_heavy_loss) {
  const HostSample& host = sample.host;
  const WorkTotals& work = sample.work;
  const std::optional<SlowCause> failure = find_delivery_failure(sample);
  // Handshakes yield to frames, so a flood of requests must not make the site shed its sessions.
  const auto exclude_handshakes = [&](Duration time) {
    return to_seconds(std::max(time - host.handshake_time, Duration{}));
  };
  worker_time_.record_usage(sample.interval, work, {exclude_handshakes(work.busy_time), worker_count_});
  // Without such stalls, the workers are busy throughout, and their time shows the shortage and also its end.
  const bool is_throttled = std::max(std::exchange(previous_stall_time_, sample.stall_time), sample.stall_time) >=
                                throttling_stall_time_min &&
                            failure && failure != SlowCause::egress;
  cpu_time_.record_usage(sample.interval, work,
                         {.amount = exclude_handshakes(host.cpu_time - host.probe_time),
                          .nominal_supply = host.core_count,
                          .is_exhausted = is_throttled,
                          .is_conclusive = has_heavy_loss});
  cpu_probe_.record_sample(sample, cpu_time_.get_load(), cpu_time_.get_measured_supply());
  const std::uint64_t offered_byte_count = work.sent_byte_count + sample.previous_queued_byte_count;
  const std::uint64_t delivered_byte_count =
      offered_byte_count - std::min(offered_byte_count, host.overflow_byte_count + host.queued_byte_count);
  egress_.record_usage(sample.interval, work,
                       {static_cast<double>(work.sent_byte_count), host.link_bytes_per_s, failure == SlowCause::egress,
                        static_cast<double>(delivered_byte_count)});
}

double CapacityEstimator::get_handshake_load() const {
  const double spare_load = std::min(worker_time_.get_spare_load() / worker_count_, cpu_time_.get_spare_load());
  return std::clamp(spare_load / 2, handshake_load_min, handshake_load_max);
}

std::uint32_t CapacityEstimator::limit_instance_count(double instance_count) const {
  return is_enabled_ ? static_cast<std::uint32_t>(std::min<double>(max_sessions_, instance_count))
                     : std::numeric_limits<std::int32_t>::max();
}

CapacityEstimate CapacityEstimator::get_estimate() const {
  const std::uint32_t configured_count = limit_instance_count(max_sessions_);
  CapacityEstimate estimate{
      .instance_count_max = configured_count,
      .peak_cost_instance_count_max = configured_count,
      .low_load_instance_count = low_load_share / (worker_time_.get_frame_cost() * ticks_per_second),
      .limit_name = "max_sessions"};
  for (const auto& [name, resource] :
       {std::pair{"workers", &worker_time_}, std::pair{"cpu", &cpu_time_}, std::pair{"egress", &egress_}}) {
    const double peak_count = resource->get_peak_cost_instance_count_max();
    double count = resource->get_instance_count_max();
    if (resource == &egress_) {
      // An overflowing queue loses the frames of all sessions, so on the link everything must fit at the peak cost.
      count = std::min(count, peak_count);
    }
    if (limit_instance_count(count) < estimate.instance_count_max) {
      estimate.instance_count_max = limit_instance_count(count);
      estimate.is_measured = true;
      estimate.limit_name = name;
    }
    estimate.peak_cost_instance_count_max =
        std::min(estimate.peak_cost_instance_count_max, limit_instance_count(peak_count));
    estimate.overload_instance_count_max =
        std::min(estimate.overload_instance_count_max, count * std::midpoint(1.0, 1 / utilization_max_));
    estimate.is_saturated |= resource->is_saturated();
  }
  return estimate;
}

}  // namespace twinrender
