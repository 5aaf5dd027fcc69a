#include "edge/admission/resource_estimator.h"

#include <utility>

namespace twinrender {
namespace {

constexpr Duration peak_window = 20s;
/// Exhausted intervals form a series if they are at most this far apart. A CPU quota's period is usually 100 ms.
constexpr Duration series_gap_max = 200ms;
/// See MeasuredSupply::Settings::outage_doubling_age.
constexpr double outage_load_share = 0.8;

}  // namespace

void MeasuredSupply::record_usage(Duration interval, const ResourceUsage& usage, double previous_load) {
  supply_age_ += interval;
  time_since_exhaustion_ += interval;
  series_.time += interval;
  series_.amount += usage.delivered_amount;
  if (!usage.is_exhausted) {
    return;
  }
  if (std::exchange(time_since_exhaustion_, {}) > series_gap_max) {
    series_ = {};
    load_before_series_ = previous_load;
  }
  if (usage.is_conclusive && series_.time >= settings_.series_time_min && series_.amount > 0) {
    set_value(series_.amount / to_seconds(series_.time));
    current_doubling_age_ =
        supply_ < outage_load_share * load_before_series_ ? settings_.outage_doubling_age : doubling_age;
  }
}

double MeasuredSupply::get_value() const {
  const double age_ratio = to_seconds(supply_age_) / to_seconds(current_doubling_age_);
  return supply_ * (1 + age_ratio * age_ratio * age_ratio);
}

double ResourceEstimator::MedianFilter::get_value() const {
  auto sorted_samples = samples_;
  std::ranges::sort(sorted_samples);
  return sorted_samples[sorted_samples.size() / 2];
}

ResourceEstimator::ResourceEstimator(double expected_frame_cost, double nominal_supply, double utilization_max,
                                     const MeasuredSupply::Settings& supply_settings)
    : expected_frame_cost_(expected_frame_cost),
      utilization_max_(utilization_max),
      measured_supply_(supply_settings),
      load_max_(utilization_max * nominal_supply),
      frame_cost_(expected_frame_cost),
      peak_tick_cost_(peak_window) {
  peak_tick_cost_.add_sample(measured_time_, 0);
}

void ResourceEstimator::record_usage(Duration interval, const WorkTotals& work, const ResourceUsage& usage) {
  measured_time_ += interval;
  measured_supply_.record_usage(interval, usage, get_load());
  load_max_ = utilization_max_ * std::min(usage.nominal_supply, measured_supply_.get_value());
  const double load = usage.amount / to_seconds(interval);
  load_.add_sample(load);
  if (work.tick_count == 0) {
    idle_interval_load_.add_sample(load);
    idle_load_ = idle_interval_load_.get_value();
  }
  // Every load is an upper bound of the idle load, which corrects a value that was measured during the start-up.
  idle_load_ = std::min(idle_load_, load_.get_value());
  double loaded_tick_cost = 0;
  if (work.frame_count > 0) {
    const auto frame_count = static_cast<double>(work.frame_count);
    // With few sessions the difference is mostly noise, hence the lower bound.
    const double session_amount = std::max(usage.amount - idle_load_ * to_seconds(interval),
                                           std::min(usage.amount, frame_count * expected_frame_cost_));
    frame_cost_.add_sample(session_amount / frame_count);
    // Dividing by tick_count keeps the warm-up of many twins from counting as a peak.
    loaded_tick_cost = load < low_load_share * load_max_
                           ? 0
                           : session_amount / static_cast<double>(std::max(work.frame_count, work.tick_count));
  }
  loaded_tick_cost_.add_sample(loaded_tick_cost);
  peak_tick_cost_.add_sample(measured_time_, loaded_tick_cost_.get_value());
}

double ResourceEstimator::get_peak_cost_instance_count_max() const {
  return count_instances(std::min(peak_tick_cost_.get_value(), get_frame_cost() / low_load_share));
}

double ResourceEstimator::count_instances(double frame_cost) const {
  return frame_cost > 0 ? std::max(1.0, (load_max_ - idle_load_) / (frame_cost * ticks_per_second))
                        : std::numeric_limits<double>::infinity();
}

}  // namespace twinrender
