#pragma once

#include <algorithm>
#include <array>

#include "edge/edge_settings.h"
#include "edge/work_totals.h"
#include "protocol/windowed_extremum.h"

namespace twinrender {

/// How many instances a site can run. Each count is the minimum over the site's resources.
struct CapacityEstimate {
  /// At the current cost of a session.
  std::uint32_t instance_count_max = 0;
  /// At the recent peak of that cost, or max_sessions if the load has been low.
  std::uint32_t peak_cost_instance_count_max = 0;
  /// True if a measured resource limits instance_count_max, and false if max_sessions does.
  bool is_measured = false;
  /// True if the workers' utilization has exceeded utilization_max in every recent interval.
  bool is_saturated = false;
  /// The instance count up to which one worker's load is low.
  double low_load_instance_count = 0;
};

/// Estimates a site's capacity from max_sessions and the measured cost of a frame. See journal/admission.md.
class CapacityEstimator {
 public:
  CapacityEstimator(const EdgeSettings& settings, const GameProfile& profile);

  /// Adds the workers' totals of one measurement interval.
  void record_work(Duration interval, WorkTotals work);
  [[nodiscard]] CapacityEstimate get_estimate() const;

 private:
  /// The median of the latest samples. It ignores a scheduling stall of two samples.
  class MedianFilter {
   public:
    explicit MedianFilter(double initial_value) { samples_.fill(initial_value); }

    void add_sample(double value) { *std::shift_left(samples_.begin(), samples_.end(), 1) = value; }
    [[nodiscard]] double get_value() const;
    [[nodiscard]] double get_minimum() const { return std::ranges::min(samples_); }

   private:
    std::array<double, 5> samples_{};
  };

  /// Returns the instance count that the resources allow if a frame takes frame_cost_s.
  [[nodiscard]] std::uint32_t get_instance_count_max(double frame_cost_s) const;

  std::uint32_t max_sessions_;
  /// Loads are in units of one fully busy worker.
  double load_max_;
  bool is_enabled_;
  double expected_frame_cost_s_;

  MedianFilter load_{0};
  /// The load of wake-ups and the feed, which does not grow with the instance count.
  double idle_load_ = 0;
  MedianFilter idle_interval_load_{0};
  MedianFilter frame_cost_s_;
  /// Each sample is 0 at a low load.
  MedianFilter loaded_tick_cost_s_{0};
  WindowedExtremum<double, std::greater<>> peak_tick_cost_s_;
  TimePoint measured_time_;
};

}  // namespace twinrender
