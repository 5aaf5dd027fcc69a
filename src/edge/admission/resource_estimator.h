#pragma once

#include <algorithm>
#include <array>

#include "edge/work_totals.h"
#include "protocol/windowed_extremum.h"

namespace twinrender {

/// Below this share of the maximum load, wake-ups dominate the cost and an overload is remote. In that range, peaks of
/// the cost are neither recorded nor enforced, and no further worker is used.
inline constexpr double low_load_share = 0.5;

/// One resource during one interval. Its unit is seconds or bytes, and a load is that unit per second.
struct ResourceUsage {
  double amount = 0;
  /// The load that the host claims to allow.
  double nominal_supply = 0;
  /// True if a shortage of this resource would explain a delivery failure in the interval.
  bool is_exhausted = false;
  /// Differs from amount if the resource has a queue.
  double delivered_amount = amount;
  /// False while the loss is so light that a series of failures may be a coincidence.
  bool is_conclusive = true;
};

/// The load that a resource delivered while it was exhausted. It reveals limits that the host does not state.
class MeasuredSupply {
 public:
  /// The value grows with the third power of its age, and has doubled at this age.
  static constexpr Duration doubling_age = 120s;

  struct Settings {
    /// How long the resource must be exhausted for a measurement.
    Duration series_time_min{};
    /// Replaces doubling_age if the supply is far below the preceding load, which suggests a temporary outage.
    Duration outage_doubling_age{};
  };

  explicit MeasuredSupply(const Settings& settings) : settings_(settings) {}

  /// previous_load is the load before interval.
  void record_usage(Duration interval, const ResourceUsage& usage, double previous_load);
  /// Is infinite at first. It grows with the age of the measurement, since only more load shows that a limit has risen.
  [[nodiscard]] double get_value() const;
  void set_value(double supply) {
    supply_ = supply;
    supply_age_ = {};
  }

 private:
  struct Totals {
    Duration time{};
    double amount = 0;
  };

  Settings settings_;
  /// The current series of exhausted intervals, from the end of its first one.
  Totals series_;
  double load_before_series_ = 0;
  Duration time_since_exhaustion_ = doubling_age;
  double supply_ = std::numeric_limits<double>::infinity();
  Duration supply_age_{};
  Duration current_doubling_age_ = doubling_age;
};

/// Estimates how many instances one resource can serve. See journal/admission.md.
class ResourceEstimator {
 public:
  ResourceEstimator(double expected_frame_cost, double nominal_supply, double utilization_max,
                    const MeasuredSupply::Settings& supply_settings = {});

  void record_usage(Duration interval, const WorkTotals& work, const ResourceUsage& usage);

  [[nodiscard]] MeasuredSupply& get_measured_supply() { return measured_supply_; }
  [[nodiscard]] double get_load() const { return load_.get_value(); }
  [[nodiscard]] double get_spare_load() const { return load_max_ / utilization_max_ - get_load(); }
  [[nodiscard]] double get_frame_cost() const { return frame_cost_.get_value(); }
  /// These three are at least 1, and may be infinite.
  [[nodiscard]] double get_instance_count_max() const { return count_instances(get_frame_cost()); }
  [[nodiscard]] double get_least_cost_instance_count_max() const { return count_instances(frame_cost_.get_minimum()); }
  [[nodiscard]] double get_peak_cost_instance_count_max() const;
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

  double expected_frame_cost_;
  double utilization_max_;
  MeasuredSupply measured_supply_;
  double load_max_;

  MedianFilter load_{0};
  /// The load of wake-ups and the feed, which does not grow with the instance count.
  double idle_load_ = 0;
  MedianFilter idle_interval_load_{0};
  MedianFilter frame_cost_;
  /// Each sample is 0 at a low load.
  MedianFilter loaded_tick_cost_{0};
  WindowedExtremum<double, std::greater<>> peak_tick_cost_;
  TimePoint measured_time_;
};

}  // namespace twinrender
