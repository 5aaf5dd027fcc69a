#include "edge/admission/capacity_estimator.h"

#include <limits>

namespace twinrender {
namespace {

constexpr Duration peak_window = 20s;
/// Below this share of the maximum load, wake-ups dominate the cost and an overload is remote. In that range, peaks of
/// the cost are neither recorded nor enforced, and no further worker is used.
constexpr double low_load_share = 0.5;

}  // namespace

double CapacityEstimator::MedianFilter::get_value() const {
  auto sorted_samples = samples_;
  std::ranges::sort(sorted_samples);
  return sorted_samples[sorted_samples.size() / 2];
}

CapacityEstimator::CapacityEstimator(const EdgeSettings& settings, const GameProfile& profile)
    : max_sessions_(settings.max_sessions),
      load_max_(settings.utilization_max * static_cast<double>(settings.worker_count)),
      is_enabled_(settings.is_admission_enabled),
      expected_frame_cost_s_(
          1e-6 * (1.0 + profile.expected_frame_cost_us + settings.render_extra_cost + settings.render_serial_cost)),
      frame_cost_s_(expected_frame_cost_s_),
      peak_tick_cost_s_(peak_window) {
  peak_tick_cost_s_.add_sample(measured_time_, 0);
}

void CapacityEstimator::record_work(Duration interval, WorkTotals work) {
  measured_time_ += interval;
  const double busy_s = to_seconds(work.busy_time);
  const double load = busy_s / to_seconds(interval);
  load_.add_sample(load);
  if (work.tick_count == 0) {
    idle_interval_load_.add_sample(load);
    idle_load_ = idle_interval_load_.get_value();
  }
  // Every load is an upper bound of the idle load, which corrects a value that was measured during the start-up.
  idle_load_ = std::min(idle_load_, load_.get_value());
  double loaded_tick_cost_s = 0;
  if (work.frame_count > 0) {
    const auto frame_count = static_cast<double>(work.frame_count);
    // With few sessions the difference is mostly noise, hence the lower bound.
    const double session_busy_s =
        std::max(busy_s - idle_load_ * to_seconds(interval), std::min(busy_s, frame_count * expected_frame_cost_s_));
    frame_cost_s_.add_sample(session_busy_s / frame_count);
    // Dividing by tick_count keeps the warm-up of many twins from counting as a peak.
    loaded_tick_cost_s = load < low_load_share * load_max_
                             ? 0
                             : session_busy_s / static_cast<double>(std::max(work.frame_count, work.tick_count));
  }
  loaded_tick_cost_s_.add_sample(loaded_tick_cost_s);
  peak_tick_cost_s_.add_sample(measured_time_, loaded_tick_cost_s_.get_value());
}

std::uint32_t CapacityEstimator::get_instance_count_max(double frame_cost_s) const {
  if (!is_enabled_) {
    return std::numeric_limits<std::int32_t>::max();
  }
  if (frame_cost_s == 0) {
    return max_sessions_;
  }
  const double cpu_instance_count = std::max(1.0, (load_max_ - idle_load_) / (frame_cost_s * ticks_per_second));
  return static_cast<std::uint32_t>(std::min<double>(max_sessions_, cpu_instance_count));
}

CapacityEstimate CapacityEstimator::get_estimate() const {
  const double cost_s = frame_cost_s_.get_value();
  const double peak_cost_s = std::min(peak_tick_cost_s_.get_value(), cost_s / low_load_share);
  const std::uint32_t instance_count_max = get_instance_count_max(cost_s);
  return {.instance_count_max = instance_count_max,
          .peak_cost_instance_count_max = get_instance_count_max(peak_cost_s),
          .is_measured = instance_count_max<max_sessions_, .is_saturated = load_.get_minimum()> load_max_,
          .low_load_instance_count = low_load_share / (cost_s * ticks_per_second)};
}

}  // namespace twinrender
