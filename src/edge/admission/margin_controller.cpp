#include "edge/admission/margin_controller.h"

#include <cmath>

namespace twinrender {
namespace {

/// A handover from an overloaded server may freeze and adds load, so a shorter overload moves nobody. The handovers
/// still end within 3 s of its start.
constexpr Duration lasting_overload_time = 1100ms;
/// Outlasts the bursts in which a host is saturated, to which an evacuation would only add load.
constexpr Duration evacuation_delay = 5s;
/// All sessions have been asked to leave once each has lost this much of its frames.
constexpr Duration evacuation_loss = 200ms;

/// Returns the updated time. Its bound makes a condition that has ended fall below threshold within threshold.
Duration integrate_condition(Duration time, bool has_condition, Duration interval, Duration threshold) {
  return std::clamp(time + (has_condition ? interval : -interval), Duration{}, 2 * threshold);
}

}  // namespace

// Frame rates follow the mean capacity, and FrameQueue covers its dips. Lower rates make frames costlier, so the number
// of sessions at the full rate follows the high end.
MarginController::MarginController() : peak_capacity_(lasting_overload_time / 2) {}

bool MarginController::has_recent_failure(TimePoint now) const {
  return now - failure_time_ <= quota_period_max;
}

bool MarginController::is_overload_lasting() const {
  return overload_time_ >= lasting_overload_time;
}

bool MarginController::is_evacuating() const {
  return late_time_ > evacuation_delay;
}

void MarginController::record_sample(TimePoint now, const LoadSample& sample, const Demand& demand) {
  const bool has_failure = find_delivery_failure(sample).has_value();
  is_late_ = has_failure && has_recent_failure(now);
  failure_time_ = has_failure ? now : failure_time_;
  excess_count_ = demand.excess_count;
  late_time_ = integrate_condition(late_time_, has_recent_failure(now), sample.interval, evacuation_delay);
  overload_time_ = integrate_condition(overload_time_, excess_count_ > 0 || is_overloaded() || has_recent_failure(now),
                                       sample.interval, lasting_overload_time);

  const bool is_limiting = limit_.instance_count > 0;
  const double weight = is_limiting ? to_seconds(sample.interval) / to_seconds(sample.interval + quota_period_max) : 1;
  instance_share_ = std::lerp(instance_share_.value_or(1 / demand.capacity), 1 / demand.capacity, weight);
  peak_capacity_.add_sample(now, demand.capacity);
  if (is_limiting || (is_late_ && is_overload_lasting())) {
    limit_ = compute_frame_rate_limit(demand.instance_count, 1 / *instance_share_, peak_capacity_.get_value(),
                                      demand.is_overadmitted);
  }
  evacuation_ratio_ = is_evacuating() && is_late_
                          ? compute_loss_ratio(sample) * to_seconds(sample.interval) / to_seconds(evacuation_loss)
                          : 0;
}

}  // namespace twinrender
