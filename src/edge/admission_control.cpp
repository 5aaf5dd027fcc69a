#include "edge/admission_control.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace twinrender {
namespace {

constexpr double averaging_time_s = 1;
/// The weight of the expected cost against the first measurements.
constexpr double prior_frame_count = 30;
/// The share of the capacity that joins and ordinary handovers leave free. Drains may use half of it, exchanges between
/// full sites three quarters, and recoveries and overflowing joins all.
constexpr double headroom_share = 0.04;
/// An interval whose frames cost more than this multiple of the recent median had a scheduling stall.
constexpr double outlier_cost_ratio = 2;
/// Below this share of utilization_max, fixed costs distort the cost of a frame, so it does not count as a peak.
constexpr double peak_load_share_min = 0.5;
/// Bounds what a spurious peak costs: this share of the capacity always remains open to handovers.
constexpr double peak_limit_share_min = 0.5;
/// A higher load without frames is a stall or the start-up.
constexpr double idle_load_max = 0.04;
constexpr double overload_utilization = 0.98;
/// A worker is filled to this share before the next one starts, because each active worker pays for its wake-ups.
constexpr double packing_utilization = 0.5;
constexpr std::uint32_t one_way_pressure = std::numeric_limits<std::uint8_t>::max();

/// Returns the lower median of the first value_count values.
template <std::size_t Size>
double get_median(std::array<double, Size> values, std::size_t value_count = Size) {
  const std::span samples = std::span(values).first(std::min(value_count, Size));
  std::ranges::sort(samples);
  return samples[(samples.size() - 1) / 2];
}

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

void AdmissionControl::record_work(Duration interval, Duration busy_time, std::uint64_t frame_count,
                                   std::uint64_t tick_count) {
  const double retained_share = std::exp(-to_seconds(interval) / averaging_time_s);
  const double load = to_seconds(busy_time) / to_seconds(interval);
  utilization_ = std::lerp(std::min(1.0, load / worker_count_), utilization_, retained_share);
  measured_time_ += interval;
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
  // The warm-up of many twins is not a peak in the cost of a frame.
  const double tick_cost_s = marginal_cost_s * count / static_cast<double>(std::max(frame_count, tick_count));
  const bool is_loaded = load >= peak_load_share_min * utilization_max_ * worker_count_;
  loaded_frame_costs_s_[sample_count_ % loaded_frame_costs_s_.size()] = is_loaded ? tick_cost_s : 0;
  peak_frame_cost_s_.add_sample(measured_time_, get_median(loaded_frame_costs_s_));
  update_capacity();
}

double AdmissionControl::limit_outlier(double frame_cost_s) {
  recent_frame_costs_s_[sample_count_++ % recent_frame_costs_s_.size()] = frame_cost_s;
  return std::min(frame_cost_s, outlier_cost_ratio * get_median(recent_frame_costs_s_, sample_count_));
}

double AdmissionControl::get_session_cost() const {
  return busy_s_ / frame_count_ * ticks_per_second;
}

void AdmissionControl::update_capacity() {
  if (!is_enabled_) {
    capacity_ = std::numeric_limits<std::int32_t>::max();
    peak_limit_ = capacity_;
    return;
  }
  const auto get_affordable_count = [this](double session_cost) {
    const double count = std::max(1.0, (utilization_max_ * worker_count_ - idle_load_) / session_cost);
    return static_cast<std::uint32_t>(std::min<double>(max_sessions_, count));
  };
  const double session_cost = get_session_cost();
  const double peak_cost = peak_frame_cost_s_.has_value() ? peak_frame_cost_s_.get_value() * ticks_per_second : 0;
  capacity_ = get_affordable_count(session_cost);
  peak_limit_ =
      peak_cost > 0 ? get_affordable_count(std::min(peak_cost, session_cost / peak_limit_share_min)) : max_sessions_;
}

std::uint32_t AdmissionControl::get_headroom() const {
  return std::max(1U, static_cast<std::uint32_t>(std::lround(capacity_ * headroom_share)));
}

std::uint32_t AdmissionControl::get_limit(AttemptKind kind) const {
  return kind == AttemptKind::recovery || capacity_ <= 1 ? capacity_
                                                         : std::min(capacity_ - get_headroom(), peak_limit_);
}

std::uint32_t AdmissionControl::get_overflow_limit() const {
  // Below a measured capacity the headroom also absorbs errors of the measurement, so it stays free.
  return capacity_ < max_sessions_ ? get_limit(AttemptKind::join) : std::min(capacity_, peak_limit_);
}

std::uint8_t AdmissionControl::get_pressure(std::size_t instance_count) const {
  const std::size_t limit = get_limit(AttemptKind::handover);
  if (instance_count < limit) {
    return 0;
  }
  const std::size_t excess_count = instance_count - limit;
  return static_cast<std::uint8_t>(
      excess_count > get_headroom() ? one_way_pressure : 1 + excess_count * (one_way_pressure - 2) / get_headroom());
}

bool AdmissionControl::can_admit(AttemptKind kind, std::uint8_t source_pressure, std::size_t instance_count) const {
  if (instance_count < get_limit(kind)) {
    return true;
  }
  // A handover from a site that is at least as full makes room there, so two full sites do not block each other. A
  // site that drains or sheds takes nobody back, so its players leave room for such exchanges.
  const std::uint32_t headroom = get_headroom();
  const std::uint32_t exchange_count = source_pressure == one_way_pressure ? 0 : std::max(1U, headroom / 4);
  const std::uint32_t extra_count = std::min(headroom, headroom - headroom / 2 + exchange_count);
  return kind == AttemptKind::handover && source_pressure >= get_pressure(instance_count) &&
         instance_count < std::min(capacity_, get_limit(kind) + extra_count);
}

bool AdmissionControl::is_overloaded() const {
  return is_enabled_ && utilization_ > overload_utilization;
}

std::size_t AdmissionControl::get_excess_count(std::size_t instance_count) const {
  // A stall lowers capacity_ for a moment, so that alone sheds nobody.
  const bool has_excess =
      instance_count > peak_limit_ + get_headroom() || (instance_count > capacity_ && utilization_ > utilization_max_);
  return has_excess ? instance_count - get_limit(AttemptKind::handover) : 0;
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
