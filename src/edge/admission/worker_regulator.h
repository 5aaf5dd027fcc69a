#pragma once

#include "edge/admission/frame_rate_limiter.h"
#include "edge/admission/health_monitor.h"
#include "edge/admission/overload_timer.h"
#include "edge/admission/resource_estimator.h"

namespace twinrender {

/// Tracks the load of one worker of several, whose overload the site's totals hide. See
/// journal/bugs/edge/worker-capacity.md.
class WorkerRegulator {
 public:
  WorkerRegulator(double expected_frame_cost_s, double utilization_max)
      : busy_time_(expected_frame_cost_s, 1, utilization_max) {}

  /// sample and instance_count cover only this worker.
  void record_sample(TimePoint now, const LoadSample& sample, std::size_t instance_count);
  /// Call it once per sample with WorkerCounters::game_call_transitions.
  void record_game_calls(std::uint64_t transition_count);

  /// True if one call of the game's code has lasted for several samples. The worker then measures no load.
  [[nodiscard]] bool is_blocked() const;
  /// Returns the instances that the worker carries, at least 1. mean_capacity is that at the site's mean frame cost.
  [[nodiscard]] double get_capacity(double mean_capacity) const;
  /// Returns how many of the worker's sessions should hand over.
  [[nodiscard]] std::size_t get_departure_count() const { return overload_.is_lasting() ? excess_count_ : 0; }
  [[nodiscard]] const FrameRateLimit& get_frame_rate_limit() const { return frame_rate_limit_; }

 private:
  ResourceEstimator busy_time_;
  HealthMonitor health_;
  OverloadTimer overload_;
  std::size_t excess_count_ = 0;
  FrameRateLimiter frame_rate_limiter_;
  FrameRateLimit frame_rate_limit_;
  std::uint64_t game_call_transition_count_ = 0;
  std::uint64_t blocked_sample_count_ = 0;
};

}  // namespace twinrender
