#include "edge/renderers/load_estimator.h"

#include <algorithm>

#include "edge/work_totals.h"

namespace twinrender {
namespace {

/// Allows for a stall of the machine during a short load.
constexpr Duration overdue_margin = 1s;
/// Bounds the threads that one poll starts.
constexpr double concurrent_load_count_max = 64;

}  // namespace

void LoadEstimator::record_load(Duration load_time, Duration cpu_time) {
  load_time_ = load_time;
  cpu_time_ = cpu_time;
  load_time_min_ = std::min(load_time_min_.value_or(load_time), load_time);
}

void LoadEstimator::record_overdue_load(Duration elapsed_time, Duration cpu_time) {
  load_time_ = std::max(load_time_, elapsed_time);
  cpu_time_ = std::max(cpu_time_, cpu_time);
}

Duration LoadEstimator::get_timeout() const {
  return 2 * load_time_ + overdue_margin;
}

std::size_t LoadEstimator::count_concurrent_loads(double spare_core_count) const {
  if (!load_time_min_) {
    return 1;
  }
  // The pool starts the next load only at its next update.
  const double cores_per_load =
      to_seconds(std::max<Duration>(cpu_time_, 1ns)) / to_seconds(std::max(*load_time_min_, edge_maintenance_interval));
  return static_cast<std::size_t>(std::clamp(spare_core_count / cores_per_load, 1.0, concurrent_load_count_max));
}

Duration LoadEstimator::estimate_delay(std::size_t index, std::span<const Duration> elapsed_times,
                                       std::size_t concurrency) const {
  concurrency = std::max(concurrency, elapsed_times.size());
  const std::size_t lane_index = index % concurrency;
  const Duration elapsed_time = lane_index < elapsed_times.size() ? elapsed_times[lane_index] : Duration{};
  // A load that exceeds the estimate is expected to last for its excess again.
  return std::chrono::abs(load_time_ - elapsed_time) + static_cast<std::int64_t>(index / concurrency) * load_time_;
}

}  // namespace twinrender
