#pragma once

#include "client/attempts/attempt_state_machine.h"
#include "client/client.h"

namespace twinrender {

/// Chooses the frame of each refresh. It alone decides when to switch streams, so displayed ticks increase strictly and
/// come from one stream at a time.
class Presenter {
 public:
  Presenter(ClientContext& context, AttemptStateMachine& attempts) : context_(context), attempts_(attempts) {}

  /// See Client::get_frame().
  [[nodiscard]] std::optional<PresentedFrame> present_frame(TimePoint now, TimePoint display_time,
                                                            MutableByteView pixels);
  void set_observer(std::function<void(const OverlapSnapshot&)> observer) { observer_ = std::move(observer); }

 private:
  /// The blend that follows a switch.
  struct SwitchTransition {
    Transition transition;
    Tick pair_tick = 0;  ///< The tick before the new stream's first displayed one.
    std::uint32_t matched_frame_count = 0;
  };

  [[nodiscard]] bool should_defer_correction(TimePoint display_time);
  [[nodiscard]] bool decode_frame(const ReceivedFrame& frame, MutableByteView pixels);
  /// Returns the newest frame of stream that is due and follows the displayed one, or null.
  [[nodiscard]] const ReceivedFrame* find_displayable_frame(Stream* stream, Tick due_tick) const;
  /// Returns the twin's frame, decoded into pixels, if the client switches at this refresh.
  const ReceivedFrame* try_switch(TimePoint now, TimePoint display_time, Tick due_tick, MutableByteView pixels);
  /// Returns the hard cut from the source to twin_pixels, for the comparison strategies.
  [[nodiscard]] std::optional<Transition> create_hard_cut(const ReceivedFrame* source_frame, ByteView twin_pixels);
  void compare_with_twin(const ReceivedFrame& source_frame, ByteView source_pixels);
  void apply_transition(Tick tick, MutableByteView pixels);
  void record_refresh(TimePoint now, Tick due_tick, bool has_new_frame);

  ClientContext& context_;
  AttemptStateMachine& attempts_;
  Tick displayed_tick_ = 0;
  Tick displayed_state_tick_ = 0;
  /// The tick that was due when the displayed frame appeared.
  Tick displayed_due_tick_ = 0;
  Tick last_due_tick_ = 0;
  Tick resumption_tick_ = 0;  ///< The oldest tick that may be displayed. However late, a later one is.
  TimePoint handover_display_time_ = distant_past;  ///< Of the latest refresh during a handover.
  Duration freeze_{};
  std::unique_ptr<SwitchTransition> transition_;
  std::function<void(const OverlapSnapshot&)> observer_;
};

}  // namespace twinrender
