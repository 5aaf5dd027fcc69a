#pragma once

#include "edge/edge_settings.h"
#include "protocol/handover.h"
#include "protocol/windowed_extremum.h"

namespace twinrender {

/// Decides how many instances a site holds, from max_sessions and the measured cost of a frame. Every instance counts
/// as a full session from its reservation on, so a burst between two measurements cannot overload the site.
/// Optional arrivals must also fit at the recent peak of the cost, so a core of varying speed keeps more headroom.
class AdmissionControl {
 public:
  AdmissionControl(const EdgeSettings& settings, const GameProfile& profile);

  /// Adds the workers' totals of one measurement interval. See WorkTotals.
  void record_work(Duration interval, Duration busy_time, std::uint64_t frame_count, std::uint64_t tick_count = 0);

  /// Returns the instance count at which even recoveries are refused.
  [[nodiscard]] std::uint32_t get_capacity() const { return capacity_; }
  /// Returns the instance count at which requests of kind are refused.
  [[nodiscard]] std::uint32_t get_limit(AttemptKind kind) const;
  /// Returns the instance count at which joins are refused although no other site has room for them.
  [[nodiscard]] std::uint32_t get_overflow_limit() const;
  /// See StreamStatus::pressure.
  [[nodiscard]] std::uint8_t get_pressure(std::size_t instance_count) const;
  [[nodiscard]] bool can_admit(AttemptKind kind, std::uint8_t source_pressure, std::size_t instance_count) const;
  /// True while the workers have no slack, so that twins must yield to served sessions.
  [[nodiscard]] bool is_overloaded() const;
  /// Returns how many served sessions should move elsewhere, because their cost has risen since their admission.
  [[nodiscard]] std::size_t get_excess_count(std::size_t instance_count) const;
  /// Returns the worker for a new instance, given each worker's instance count.
  [[nodiscard]] std::size_t choose_worker(std::span<const std::uint32_t> instance_counts) const;

 private:
  /// Returns the share of one worker that one session takes.
  [[nodiscard]] double get_session_cost() const;
  /// Records frame_cost_s, and returns it limited to a multiple of the recent median.
  [[nodiscard]] double limit_outlier(double frame_cost_s);
  void update_capacity();
  /// Returns how many instances above the limit for handovers are tolerated.
  [[nodiscard]] std::uint32_t get_headroom() const;

  std::uint32_t max_sessions_;
  double worker_count_;
  double utilization_max_;
  bool is_enabled_;
  double expected_frame_cost_s_;
  /// The share of one worker that wake-ups and the feed take while nothing is rendered. It does not grow with sessions.
  double idle_load_ = 0;
  /// Exponentially decayed totals, whose ratio is the cost of a frame.
  double busy_s_;
  double frame_count_;
  std::array<double, 20> recent_frame_costs_s_{};
  std::size_t sample_count_ = 0;
  double utilization_ = 0;
  /// The costs of the last intervals, or 0 for those of a low load. Their median ignores a stall.
  std::array<double, 5> loaded_frame_costs_s_{};
  WindowedExtremum<double, std::greater<>> peak_frame_cost_s_{20s};
  TimePoint measured_time_;
  std::uint32_t capacity_ = 0;
  /// The instance count that is affordable at the peak cost.
  std::uint32_t peak_limit_ = 0;
};

}  // namespace twinrender
