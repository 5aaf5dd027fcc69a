#pragma once

#include "protocol/recent_cue_ids.h"
#include "protocol/stream_messages.h"
#include "twinrender/cue.h"

namespace twinrender {

/// Returns the message if the cues of one frame exceed cue_count_max or cue_data_size_max.
[[nodiscard]] std::optional<std::string> find_cue_limit_error(std::span<const Cue> cues);
/// Copies the cues that a renderer has emitted for the frame of tick. Throws that message as std::length_error.
[[nodiscard]] std::vector<FrameCue> copy_cues(Tick tick, std::span<const Cue> cues);

/// Repeats each of an instance's cues in every frame, until the client has decoded one of these frames.
class CueSender {
 public:
  /// Beyond this many unconfirmed bytes, the oldest cues are dropped.
  static constexpr std::size_t backlog_size_max = 8 * carried_cue_size_max;

  void record_decoded_tick(Tick tick) { decoded_tick_ = std::max(decoded_tick_, tick); }
  /// Replaces header.cues, which the renderer has emitted, by those that the frame must carry. Call it for every frame.
  void exchange_cues(FrameHeader& header) {
    if (header.is_second_rendering) {
      header.cues.clear();
      return;
    }
    newest_tick_ = std::max(newest_tick_, header.tick);
    if (!header.cues.empty() || !backlog_.empty()) {
      add_cues(std::exchange(header.cues, {}));
      header.cues = list_carried_cues();
    }
  }

 private:
  struct UnconfirmedCue {
    FrameCue cue;
    /// Every frame of a later tick carries it. That of this tick may also exist in an earlier rendering without it.
    std::optional<Tick> carried_tick;
  };

  void add_cues(std::vector<FrameCue> cues);
  [[nodiscard]] std::vector<FrameCue> list_carried_cues();

  Tick decoded_tick_ = 0;
  Tick newest_tick_ = 0;
  std::vector<UnconfirmedCue> backlog_;  ///< Oldest first.
  RecentCueIds emitted_ids_;
};

}  // namespace twinrender
