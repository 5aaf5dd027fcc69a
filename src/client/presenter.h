#pragma once

#include "client/client.h"
#include "client/handover_controller.h"

namespace twinrender {

/// Chooses the frame of each refresh. It alone switches streams, so displayed ticks increase strictly and come from
/// one stream at a time.
class Presenter {
 public:
  Presenter(ClientContext& context, StreamSet& streams, HandoverController& controller)
      : context_(context), streams_(streams), controller_(controller) {}

  /// See Client::get_frame().
  [[nodiscard]] std::optional<PresentedFrame> present(TimePoint now, TimePoint display_time, MutableByteView pixels);
  void set_observer(std::function<void(const OverlapSnapshot&)> observer) { observer_ = std::move(observer); }

 private:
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
  StreamSet& streams_;
  HandoverController& controller_;
  Tick displayed_tick_ = 0;
  Tick displayed_state_tick_ = 0;
  /// The tick that was due when the displayed frame appeared.
  Tick displayed_due_tick_ = 0;
  Tick last_due_tick_ = 0;
  TimePoint handover_display_time_ = distant_past;  ///< Of the latest refresh during a handover.
  Duration freeze_{};
  std::function<void(const OverlapSnapshot&)> observer_;
};

}  // namespace twinrender
