#include "edge/admission_control.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace twinrender {
namespace {

constexpr double averaging_time_s = 1;
/// The weight of the expected cost against the first measurements.
constexpr double prior_frame_count = 30;
/// The share of the capacity that joins and ordinary handovers leave free. Exchanges between full sites may use its
/// lower half, and only recoveries its upper half.
constexpr double headroom_share = 0.04;
/// An interval whose frames cost more than this multiple of the recent median had a scheduling stall.
constexpr double outlier_cost_ratio = 2;
/// After the utilization has exceeded its maximum, the capacity does not rise for this long, so that a fluctuating
/// cost does not admit and shed the same players in turn.
constexpr Duration capacity_hold_time = 10s;
/// A higher load without frames is a stall or the start-up.
constexpr double idle_load_max = 0.04;
constexpr double overload_utilization = 0.98;
/// A worker is filled to this share before the next one starts, because each active worker pays for its wake-ups.
constexpr double packing_utilization = 0.5;

}  // namespace

AdmissionControl::AdmissionControl(const EdgeSettings& settings, const GameProfile& profile)
    : max_sessions_(settings.max_sessions),
      worker_count_(static_cast<double>(settings.worker_count)),
      utilization_max_(settings.utilization_max),
      is_enabled_(settings.is_admission_enabled),
      expected_frame_cost_s_(
          1e-6 * (1.0 + profile.expected_frame_cost_us + settings.render_extra_cost + settings.render_serial_cost)),
      busy_s_(prior_frame_count * expected_frame_cost_s_),
      frame_count_(prior_frame_count) {
  update_capacity();
}

void AdmissionControl::record_work(Duration interval, Duration busy_time, std::uint64_t frame_count) {
  const double retained_share = std::exp(-to_seconds(interval) / averaging_time_s);
  const double load = to_seconds(busy_time) / to_seconds(interval);
  utilization_ = std::lerp(std::min(1.0, load / worker_count_), utilization_, retained_share);
  remaining_hold_time_ = utilization_ > utilization_max_ ? capacity_hold_time : remaining_hold_time_ - interval;
  if (frame_count == 0) {
    idle_load_ = std::lerp(std::min(load, idle_load_max), idle_load_, retained_share);
    return;
  }
  const auto count = static_cast<double>(frame_count);
  const double total_cost_s = limit_outlier(to_seconds(busy_time) / count);
  // With few sessions the difference is mostly noise, hence the lower bound.
  const double marginal_cost_s = std::max(total_cost_s - idle_load_ * to_seconds(interval) / count,
                                          std::min(total_cost_s, expected_frame_cost_s_));
  busy_s_ = busy_s_ * retained_share + count * marginal_cost_s;
  frame_count_ = frame_count_ * retained_share + count;
  update_capacity();
}

double AdmissionControl::limit_outlier(double frame_cost_s) {
  recent_frame_costs_s_[sample_count_++ % recent_frame_costs_s_.size()] = frame_cost_s;
  auto costs_s = recent_frame_costs_s_;
  const std::span samples = std::span(costs_s).first(std::min(sample_count_, costs_s.size()));
  std::ranges::sort(samples);
  return std::min(frame_cost_s, outlier_cost_ratio * samples[(samples.size() - 1) / 2]);
}

double AdmissionControl::get_session_cost() const {
  return busy_s_ / frame_count_ * ticks_per_second;
}

void AdmissionControl::update_capacity() {
  const double affordable_count = std::max(1.0, (utilization_max_ * worker_count_ - idle_load_) / get_session_cost());
  const std::uint32_t capacity_max = remaining_hold_time_ > Duration{} ? capacity_ : max_sessions_;
  capacity_ = is_enabled_ ? static_cast<std::uint32_t>(std::min<double>(capacity_max, affordable_count))
                          : std::numeric_limits<std::int32_t>::max();
}

std::uint32_t AdmissionControl::get_limit(AttemptKind kind) const {
  if (kind == AttemptKind::recovery || capacity_ <= 1) {
    return capacity_;
  }
  return capacity_ - std::max(1U, static_cast<std::uint32_t>(std::lround(capacity_ * headroom_share)));
}

std::uint8_t AdmissionControl::get_pressure(std::size_t instance_count) const {
  const auto excess = static_cast<std::int64_t>(instance_count) - get_limit(AttemptKind::handover);
  return static_cast<std::uint8_t>(std::clamp<std::int64_t>(excess + 1, 0, std::numeric_limits<std::uint8_t>::max()));
}

bool AdmissionControl::can_admit(AttemptKind kind, std::uint8_t source_pressure, std::size_t instance_count) const {
  if (instance_count < get_limit(kind)) {
    return true;
  }
  // A handover from a site that is at least as full makes room there, so two full sites do not block each other.
  const std::uint32_t exchange_limit = capacity_ - (capacity_ - get_limit(AttemptKind::handover)) / 2;
  return kind == AttemptKind::handover && source_pressure >= get_pressure(instance_count) &&
         instance_count < exchange_limit;
}

bool AdmissionControl::is_overloaded() const {
  return is_enabled_ && utilization_ > overload_utilization;
}

std::size_t AdmissionControl::get_excess_count(std::size_t instance_count) const {
  return utilization_ > utilization_max_ && instance_count > capacity_
             ? instance_count - get_limit(AttemptKind::handover)
             : 0;
}

std::size_t AdmissionControl::choose_worker(std::span<const std::uint32_t> instance_counts) const {
  const double packed_count = packing_utilization / get_session_cost();
  auto worker = std::ranges::find_if(instance_counts, [&](std::uint32_t count) { return count + 1 <= packed_count; });
  if (worker == instance_counts.end()) {
    worker = std::ranges::min_element(instance_counts);
  }
  return static_cast<std::size_t>(worker - instance_counts.begin());
}

}  // namespace twinrender
