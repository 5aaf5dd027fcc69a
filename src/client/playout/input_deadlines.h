#pragma once

#include "client/playout/presentation_timeline.h"
#include "protocol/stream_messages.h"

namespace twinrender {

/// Bounds the latency of each input, whatever the state lag is: the last frame that is displayed within the bound gets
/// a state that includes the input. Only that frame and the next few, which keep its state, have less slack. That frame
/// is usually requested before the acknowledgement, so the input's tick is predicted, and the edge corrects a
/// prediction that is too early. See journal/input-deadlines.md.
class InputDeadlines {
 public:
  /// transit_time is the source's state transit time. An input takes about as long in the other direction.
  void record_input(TimePoint now, InputSequence sequence, Duration transit_time);
  /// The path has delivered nothing that was sent after start_time, so those inputs leave now at the earliest.
  void record_stall(TimePoint now, TimePoint start_time);
  void record_status(const StreamStatus& status, const PresentationTimeline& timeline);

  /// Returns the least state tick that includes every input from before creation_time, or 0 if there is none.
  [[nodiscard]] Tick update_required_tick(TimePoint creation_time, const PresentationTimeline& timeline);
  /// Returns the newest unacknowledged input from before creation_time, or 0 if there is none or it is far overdue.
  [[nodiscard]] InputSequence get_required_sequence(TimePoint creation_time) const;

 private:
  struct Input {
    InputSequence sequence = 0;
    TimePoint creation_time;
    TimePoint send_time;
    Duration transit_time{};
    std::optional<Tick> tick;
  };

  /// The inputs that are unacknowledged or not yet required.
  std::vector<Input> inputs_;
  /// The mean time from send_time + transit_time to the seal. The half tick of waiting for the seal that it includes is
  /// the prediction's margin.
  Duration mean_wait_time_ = tick_period;
};

}  // namespace twinrender
