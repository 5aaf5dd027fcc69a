#pragma once

#include <algorithm>
#include <array>
#include <cmath>

#include "edge/work_totals.h"
#include "protocol/windowed_extremum.h"

namespace twinrender {

/// Below this share of the maximum load, wake-ups dominate the cost and an overload is remote. In that range, peaks of
/// the cost are neither recorded nor enforced.
inline constexpr double low_load_share = 0.5;

/// The ratios of the slack of utilization_max that lowered frame rates keep. A worker needs little, since FrameQueue
/// orders its backlog.
inline constexpr double worker_overload_slack_ratio = 0.2;
inline constexpr double shared_overload_slack_ratio = 0.5;

/// Estimates how many instances one resource can serve. Its unit is seconds or bytes, and a load is that unit per
/// second. See journal/admission.md.
class ResourceEstimator {
 public:
  ResourceEstimator(double expected_frame_cost, double supply, double utilization_max);

  /// amount was used during sample, and supply is the load that the resource allows now.
  /// Peaks of the cost count only own_ratio of amount.
  void record_usage(const LoadSample& sample, double amount, double supply, double own_ratio = 1);

  [[nodiscard]] double get_load() const { return load_.get_value(); }
  [[nodiscard]] double get_spare_load() const { return load_max_ / utilization_max_ - get_load(); }
  /// Returns the spare load if the cost returns to its recent peak.
  [[nodiscard]] double get_peak_spare_load() const;
  [[nodiscard]] double get_frame_cost() const { return frame_cost_.get_value(); }
  /// The mean of the frames of several seconds, which waiting arrivals cannot undercut at a moment of cheap frames.
  [[nodiscard]] double get_mean_frame_cost() const { return mean_frame_cost_; }
  /// These three are at least 1, and may be infinite.
  [[nodiscard]] double get_instance_count_max() const { return count_instances(get_frame_cost()); }
  [[nodiscard]] double get_mean_cost_instance_count_max() const { return count_instances(mean_frame_cost_); }
  /// If the present load is all that the resource supplies.
  [[nodiscard]] double get_saturated_instance_count_max() const {
    return std::max(1.0, get_instance_count_max() * std::min(utilization_max_ * get_load() / load_max_, 1.0));
  }
  [[nodiscard]] double get_peak_cost_instance_count_max() const;
  /// Allows for sessions whose cost is not yet measured. The peak of a recent arrival burst stands for theirs.
  /// A peak must fit beside the time that is stolen at present.
  [[nodiscard]] double get_arrival_instance_count_max() const;
  /// Returns the instances that fit with slack_ratio of the slack that utilization_max leaves.
  [[nodiscard]] double get_overload_instance_count_max(double slack_ratio) const {
    return get_instance_count_max() * std::lerp(1 / utilization_max_, 1.0, slack_ratio);
  }
  /// True if the utilization has exceeded utilization_max in every recent interval.
  [[nodiscard]] bool is_saturated() const { return load_.get_minimum() > load_max_; }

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

  [[nodiscard]] double count_instances(double frame_cost) const;
  [[nodiscard]] double limit_peak_cost(double peak_cost) const {
    return std::min(peak_cost, get_frame_cost() / low_load_share);
  }
  [[nodiscard]] double count_peak_instances(double peak_cost) const;

  double expected_frame_cost_;
  double utilization_max_;
  double load_max_;

  MedianFilter load_{0};
  /// The load of wake-ups and the feed, which does not grow with the instance count.
  double idle_load_ = 0;
  MedianFilter idle_interval_load_{0};
  MedianFilter frame_cost_;
  MedianFilter measured_instance_count_{0};
  double mean_frame_cost_;
  double averaged_frame_count_ = 0;  ///< The weight of mean_frame_cost_. It decays exponentially.
  /// Each sample is 0 at a low load.
  MedianFilter loaded_tick_cost_{0};
  /// The same, except that stolen time counts toward the load.
  MedianFilter arrival_tick_cost_{0};
  MedianFilter own_ratio_{1};
  WindowedExtremum<double, std::greater<>> peak_tick_cost_;
  WindowedExtremum<double, std::greater<>> arrival_peak_tick_cost_;
  double settled_ticks_per_s_ = 0;  ///< In the last sample without an arrival burst.
  TimePoint measured_time_;
};

}  // namespace twinrender
