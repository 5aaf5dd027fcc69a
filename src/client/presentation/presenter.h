#pragma once

#include "client/attempts/attempt_state_machine.h"

namespace twinrender {

/// Chooses the frame of each refresh. It alone decides when to switch streams, so displayed ticks increase strictly and
/// come from one stream at a time.
class Presenter {
 public:
  Presenter(ClientContext& context, AttemptStateMachine& attempts) : context_(context), attempts_(attempts) {}

  /// See Client::get_frame(). With should_decode, it first decodes the frames that are due.
  [[nodiscard]] std::optional<PresentedFrame> present_frame(TimePoint now, TimePoint display_time,
                                                            MutableByteView pixels, bool should_decode);
  /// Returns the rendered pose of the last frame that present_frame() has returned.
  [[nodiscard]] const std::optional<ViewPose>& get_displayed_pose() const { return displayed_pose_; }
  /// Takes the place of present_frame() while the display is paused, so that the gate can open.
  void compare_hidden_frames(TimePoint now, bool should_decode);
  /// See Client::run_video_work().
  [[nodiscard]] bool has_work() const {
    return pending_pair_ || !blended_frames_.empty() || find_second_queue_to_decode() != nullptr ||
           std::ranges::any_of(attempts_.get_streams(), has_frame_to_decode);
  }
  VideoStep run_work(TimePoint now, const UnlockedRunner& run_unlocked);
  void set_observer(std::function<void(const OverlapSnapshot&)> observer) { observer_ = std::move(observer); }

 private:
  /// The blend that follows a switch.
  struct SwitchTransition {
    FrameTransition transition;
    Tick last_tick = 0;    ///< Of the last blended frame, or the tick before the new stream's first displayed one.
    Tick expiry_tick = 0;  ///< No frame from this tick on is blended.
    std::uint32_t matched_frame_count = 0;
    TickCount ticks_after = 0;  ///< How far the blend had advanced at last_tick.
  };

  /// A displayed source frame and the twin's frame of the same tick.
  struct FramePair {
    StreamEpoch twin_epoch = 0;
    DecodedFramePointer source;
    DecodedFramePointer twin;
    TickCount tick_step = 0;  ///< From the frame that was displayed before.
  };

  /// A frame that was displayed with a blend, and whose flicker is yet to be measured.
  struct BlendedFrame {
    std::shared_ptr<SwitchTransition> transition;
    DecodedFramePointer frame;
    TickCount ticks_after = 0;
  };

  void measure_blended_frame(const UnlockedRunner& run_unlocked);
  [[nodiscard]] static bool has_frame_to_decode(const Stream* stream) {
    return stream != nullptr && stream->get_decode_queue()->has_work();
  }
  /// Returns the stream with the earlier frame, unless decoding the twin's would make the source's late. Returns null
  /// if neither has a frame.
  [[nodiscard]] Stream* find_stream_to_decode(TimePoint now) const;
  /// Returns a queue of second renderings that has a frame to decode, or null. The source's comes first.
  [[nodiscard]] DecodeQueue* find_second_queue_to_decode() const;
  /// True if the next frame of stream cannot wait for a decode of the other stream.
  [[nodiscard]] bool is_decode_urgent(TimePoint now, const Stream& stream) const;
  void compare_pending_pair(const UnlockedRunner& run_unlocked);
  [[nodiscard]] bool should_defer_correction(TimePoint display_time);
  /// Returns the newest frame of stream that is due and follows the displayed one, or null. It prefers the second
  /// rendering of due_tick.
  [[nodiscard]] DecodedFramePointer find_displayable_frame(const Stream* stream, Tick due_tick) const;
  /// True if a switch could miss refreshes that the source would not. Requires both streams.
  [[nodiscard]] bool is_twin_at_risk(TimePoint now) const;
  /// True if a twin that has passed the gate replaces the source at the refresh of due_tick. Requires both streams.
  [[nodiscard]] bool should_switch(TimePoint now, Tick due_tick, bool has_source_frame) const;
  /// Returns the twin's frame if the client switches at this refresh.
  DecodedFramePointer try_switch(TimePoint now, TimePoint display_time, Tick due_tick);
  /// Returns the hard cut from the source to twin_pixels, for the comparison strategies.
  [[nodiscard]] std::optional<FrameTransition> create_hard_cut(const DecodedFramePointer& source_frame,
                                                               ByteView twin_pixels) const;
  void pair_with_twin(const DecodedFramePointer& source_frame);
  /// Returns by how many ticks the blend advances with the frame of tick.
  [[nodiscard]] TickCount get_blend_step(Tick tick) const;
  /// Blends pixels, or else sets the corrections of surface.
  void apply_transition(const DecodedFramePointer& frame, MutableByteView pixels,
                        std::optional<DisplayedSurface>& surface);
  void record_refresh(TimePoint now, Tick due_tick, bool has_new_frame);

  ClientContext& context_;
  AttemptStateMachine& attempts_;
  Tick displayed_tick_ = 0;
  Tick displayed_state_tick_ = 0;
  std::optional<ViewPose> displayed_pose_;
  /// The tick that was due when the displayed frame appeared.
  Tick displayed_due_tick_ = 0;
  Tick last_due_tick_ = 0;
  Tick resumption_tick_ = 0;  ///< The oldest tick that may be displayed. However late, a later one is.
  TimePoint handover_display_time_ = distant_past;  ///< Of the latest refresh during a handover.
  Duration freeze_{};
  std::optional<FramePair> pending_pair_;
  std::shared_ptr<SwitchTransition> transition_;
  std::vector<BlendedFrame> blended_frames_;  ///< Oldest first.
  std::function<void(const OverlapSnapshot&)> observer_;
};

}  // namespace twinrender
