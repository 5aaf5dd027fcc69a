#include "client/playout/input_deadlines.h"

namespace twinrender {
namespace {

constexpr int wait_sample_count = 8;
/// An input that is later than this has waited for the join or for a failover.
constexpr TickCount late_tick_count_max = 4;

}  // namespace

void InputDeadlines::record_input(TimePoint now, InputSequence sequence, Duration transit_time) {
  inputs_.push_back({sequence, now, now, transit_time});
}

void InputDeadlines::record_stall(TimePoint now, TimePoint start_time) {
  for (Input& input : inputs_) {
    input.send_time = input.creation_time >= start_time ? now : input.send_time;
  }
}

void InputDeadlines::record_status(const StreamStatus& status, const PresentationTimeline& timeline) {
  std::erase_if(inputs_,
                [&](const Input& input) { return !input.tick && input.sequence < status.first_acknowledged_sequence; });
  for (Input& input : inputs_) {
    const InputSequence index = input.sequence - status.first_acknowledged_sequence;
    if (!input.tick && index < status.acknowledged_ticks.size() && timeline.is_started()) {
      input.tick = status.acknowledged_ticks[static_cast<std::size_t>(index)];
      const Duration wait_time = timeline.get_seal_time(*input.tick) - input.send_time - input.transit_time;
      mean_wait_time_ +=
          (std::clamp<Duration>(wait_time, -tick_period, get_tick_duration(late_tick_count_max)) - mean_wait_time_) /
          wait_sample_count;
    }
  }
}

Tick InputDeadlines::update_required_tick(TimePoint creation_time, const PresentationTimeline& timeline) {
  Tick tick = 0;
  for (const Input& input : inputs_) {
    if (input.creation_time < creation_time) {
      const TimePoint arrival_time = input.send_time + input.transit_time + mean_wait_time_;
      tick = std::max(tick, input.tick.value_or(timeline.get_current_tick(arrival_time) + 1));
    }
  }
  std::erase_if(inputs_, [&](const Input& input) { return input.tick && input.creation_time < creation_time; });
  return tick;
}

InputSequence InputDeadlines::get_required_sequence(TimePoint creation_time) const {
  InputSequence sequence = 0;
  for (const Input& input : inputs_) {
    if (!input.tick && input.creation_time < creation_time &&
        creation_time - input.creation_time < get_tick_duration(late_tick_count_max)) {
      sequence = input.sequence;
    }
  }
  return sequence;
}

}  // namespace twinrender
