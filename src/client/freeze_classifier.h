#pragma once

#include "client/playout/presentation_timeline.h"
#include "client/transport/stream.h"
#include "protocol/freeze_cause.h"

namespace twinrender {

/// Finds the cause of each freeze from what the source sends around it. It decides nothing for the session.
/// It counts refreshes as those of a 60 Hz display, so that a count is also a length in ticks.
class FreezeClassifier {
 public:
  explicit FreezeClassifier(const PresentationTimeline& timeline) : timeline_(timeline) {}

  /// source may be null. frame_tick is that of the refresh's new frame. Returns true if that frame ends a freeze.
  bool record_refresh(TimePoint display_time, const Stream* source, bool is_replacing_source,
                      std::optional<Tick> frame_tick);
  /// Returns the current freeze, whose cause may still change, or else the last one.
  [[nodiscard]] Freeze get_freeze() const;
  /// Returns the refreshes missed since the last frame, or nothing before the first frame.
  [[nodiscard]] std::optional<std::uint32_t> get_current_missed_count() const;
  /// Call it for each handshake reply, which shows that the device's network works. send_time is the request's.
  void record_reply(TimePoint now, TimePoint send_time, const Stream* source);

 private:
  struct Evidence {
    std::uint32_t missed_count = 0;
    /// The missed refreshes whose frame had arrived, and lacked its reference or waited for the decoder.
    std::uint32_t blocked_count = 0;
    std::uint32_t undecoded_count = 0;
    bool follows_pause = false;  ///< It has started just after resume_time_.
    bool is_feed_late = false;
    bool is_edge_late = false;
    bool has_edge_failed = false;
    std::optional<TimePoint> first_reply_time;
    StreamEpoch first_epoch = 0;    ///< Of the source at the first missed refresh.
    bool is_source_silent = false;  ///< That source has sent nothing in the second half of the freeze.
    bool is_source_replaced = false;
  };

  void examine_source(const Stream& source, Tick due_tick, std::uint32_t tick_count);

  const PresentationTimeline& timeline_;
  Tick displayed_tick_ = 0;
  Tick due_tick_ = 0;
  TimePoint display_time_;
  /// Of the first refresh after the application had last been hidden or suspended.
  TimePoint resume_time_ = distant_past;
  std::uint64_t correction_count_ = 0;
  bool is_frozen_ = false;
  Evidence evidence_;
};

}  // namespace twinrender
