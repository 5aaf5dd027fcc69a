#include "edge/admission/resource_estimator.h"

#include <cmath>

namespace twinrender {
namespace {

constexpr Duration peak_window = 20s;
constexpr Duration mean_time_constant = 5s;

}  // namespace

double ResourceEstimator::MedianFilter::get_value() const {
  auto sorted_samples = samples_;
  std::ranges::sort(sorted_samples);
  return sorted_samples[sorted_samples.size() / 2];
}

ResourceEstimator::ResourceEstimator(double expected_frame_cost, double supply, double utilization_max)
    : expected_frame_cost_(expected_frame_cost),
      utilization_max_(utilization_max),
      load_max_(utilization_max * supply),
      frame_cost_(expected_frame_cost),
      mean_frame_cost_(expected_frame_cost),
      peak_tick_cost_(peak_window),
      arrival_peak_tick_cost_(peak_window) {
  arrival_peak_tick_cost_.add_sample(measured_time_, 0);
  peak_tick_cost_.add_sample(measured_time_, 0);
}

void ResourceEstimator::record_usage(const LoadSample& sample, double amount, double supply, double own_ratio) {
  const Duration interval = sample.interval;
  const WorkTotals& work = sample.work;
  measured_time_ += interval;
  load_max_ = utilization_max_ * supply;
  const double load = amount / to_seconds(interval);
  load_.add_sample(load);
  // An edge that has no time left for frames still sends statuses.
  if (work.tick_count == 0 && work.sent_byte_count == 0) {
    idle_interval_load_.add_sample(load);
    idle_load_ = idle_interval_load_.get_value();
  }
  // Every load is an upper bound of the idle load, which corrects a value that was measured during the start-up.
  idle_load_ = std::min(idle_load_, load_.get_value());
  double own_tick_cost = 0;
  if (work.frame_count > 0) {
    const auto frame_count = static_cast<double>(work.frame_count);
    // With few sessions the difference is mostly noise, hence the lower bound.
    const double session_amount =
        std::max(amount - idle_load_ * to_seconds(interval), std::min(amount, frame_count * expected_frame_cost_));
    frame_cost_.add_sample(session_amount / frame_count);
    averaged_frame_count_ =
        frame_count + averaged_frame_count_ / (1 + to_seconds(interval) / to_seconds(mean_time_constant));
    mean_frame_cost_ = std::lerp(mean_frame_cost_, get_frame_cost(), frame_count / averaged_frame_count_);
    // The warm-up of many twins and the ticks that an overload skips have a cost too, which is no peak of the frames.
    const auto tick_count = static_cast<double>(std::max(work.frame_count, work.tick_count + work.missed_tick_count));
    own_tick_cost = own_ratio * session_amount / tick_count;
  }
  own_ratio_.add_sample(own_ratio);
  loaded_tick_cost_.add_sample(own_ratio * load < low_load_share * load_max_ ? 0 : own_tick_cost);
  arrival_tick_cost_.add_sample(load < low_load_share * load_max_ ? 0 : own_tick_cost);
  peak_tick_cost_.add_sample(measured_time_, sample.has_arrival_burst ? 0 : loaded_tick_cost_.get_value());
  const double ticks_per_s = static_cast<double>(work.tick_count) / to_seconds(interval);
  measured_instance_count_.add_sample(ticks_per_s / ticks_per_second);
  settled_ticks_per_s_ = sample.has_arrival_burst ? settled_ticks_per_s_ : ticks_per_s;
  // The peak of a burst that has more than doubled the instances is mostly the cost of their start. If the burst has
  // filled the edge, further arrivals would take all the slack before anything else is known about their play.
  const bool is_start_cost = sample.has_arrival_burst && !sample.is_full && ticks_per_s >= 2 * settled_ticks_per_s_;
  arrival_peak_tick_cost_.add_sample(measured_time_, is_start_cost ? 0 : arrival_tick_cost_.get_value());
}

double ResourceEstimator::get_peak_cost_instance_count_max() const {
  return count_peak_instances(peak_tick_cost_.get_value());
}

double ResourceEstimator::get_peak_spare_load() const {
  const double peak_cost = limit_peak_cost(arrival_peak_tick_cost_.get_value() / own_ratio_.get_value());
  const double peak_load = idle_load_ + peak_cost * measured_instance_count_.get_value() * ticks_per_second;
  return load_max_ / utilization_max_ - std::max(get_load(), peak_load);
}

double ResourceEstimator::get_arrival_instance_count_max() const {
  // The whole supply must suffice if the cost doubles for the measured instances or the others, whichever are fewer.
  const double count_max = get_instance_count_max() / utilization_max_;
  const double measured_count = measured_instance_count_.get_value();
  return std::min(count_max - std::clamp((count_max - measured_count) / 2, 0.0, measured_count),
                  count_peak_instances(arrival_peak_tick_cost_.get_value() / own_ratio_.get_value()));
}

double ResourceEstimator::count_peak_instances(double peak_cost) const {
  return count_instances(limit_peak_cost(peak_cost));
}

double ResourceEstimator::count_instances(double frame_cost) const {
  return frame_cost > 0 ? std::max(1.0, (load_max_ - idle_load_) / (frame_cost * ticks_per_second))
                        : std::numeric_limits<double>::infinity();
}

}  // namespace twinrender
