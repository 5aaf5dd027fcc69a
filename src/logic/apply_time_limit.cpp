#include "logic/apply_time_limit.h"

#include "logic/load_controller.h"

namespace twinrender {
namespace {

/// A host that loses CPU time is late however small the entries are, so lateness alone lowers the ratio only this far.
constexpr double late_tick_ratio_min = 0.4;
/// Members that are this far behind have not been merely interrupted.
constexpr Duration backlog_delay_min = 250ms;
constexpr double backlog_tick_ratio_min = 0.1;
/// The leader does its other work while inputs run ahead of their entry.
constexpr double early_tick_ratio_max = 0.95;
/// Inputs progress even while timers fill the ticks.
constexpr double other_tick_ratio_max = 0.9;
constexpr double other_ratio_tick_count = 16;
/// Factors per tick. They balance where one seal in 30 is late.
constexpr double ratio_decrease = 0.95;
constexpr double ratio_increase = 1.0017;
/// Without a queue, the limit returns to its maximum within 2 s.
constexpr double unused_ratio_increase = 1.02;
/// A member that applies entries more slowly than they arrive falls behind by more than this.
constexpr Duration excess_delay_max = 5 * tick_period / 2;
constexpr Duration base_delay_increase = 20us;

}  // namespace

std::size_t count_inputs(Duration time, std::optional<Duration> input_time) {
  return input_time ? std::max<std::size_t>(time / std::max(*input_time, 1ns), 1) : unmeasured_input_count_max;
}

void ApplyTimeLimit::add_sample(const SealSample& sample) {
  input_time_ = sample.input_time;
  const Duration delay = std::max(sample.get_member_delay(), sample.confirmation_delay);
  base_delay_ = std::min(delay, base_delay_ + base_delay_increase);
  const bool is_late = sample.seal_delay >= tick_period / 2 || delay > base_delay_ + excess_delay_max;
  late_tick_count_ = is_late ? late_tick_count_ + 1 : 0;
  // A delay while few inputs wait has another cause.
  if (sample.queued_input_count < get_input_count_max() / 2) {
    tick_ratio_ *= unused_ratio_increase;
  } else {
    tick_ratio_ *= late_tick_count_ > sample.get_tolerated_tick_count(0) ? ratio_decrease : ratio_increase;
  }
  tick_ratio_ =
      std::clamp(tick_ratio_, delay > base_delay_ + backlog_delay_min ? backlog_tick_ratio_min : late_tick_ratio_min,
                 sample.are_inputs_early ? early_tick_ratio_max : tick_ratio_max);
  const double other_tick_ratio = std::min(1.0 * sample.other_apply_time / tick_period, other_tick_ratio_max);
  other_tick_ratio_ += (other_tick_ratio - other_tick_ratio_) / other_ratio_tick_count;
}

Duration ApplyTimeLimit::get_time_limit() const {
  return std::chrono::duration_cast<Duration>(tick_ratio_ * (1 - other_tick_ratio_) * tick_period);
}

}  // namespace twinrender
