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
  /// Replaces header.cues, which the renderer has emitted, by those that the frame must carry. A second rendering has
  /// none.
  void exchange_cues(FrameHeader& header) {
    if (header.is_second_rendering) {
      header.cues.clear();
      return;
    }
    if (!header.cues.empty() || !backlog_.empty()) {
      add_cues(std::exchange(header.cues, {}));
      header.cues = list_carried_cues(header.tick);
    }
  }

 private:
  struct UnconfirmedCue {
    FrameCue cue;
    /// Every first rendering from this tick on carries it.
    std::optional<Tick> carried_tick;
  };

  void add_cues(std::vector<FrameCue> cues);
  [[nodiscard]] std::vector<FrameCue> list_carried_cues(Tick tick);

  Tick decoded_tick_ = 0;
  std::vector<UnconfirmedCue> backlog_;  ///< Oldest first.
  RecentCueIds emitted_ids_;
};

}  // namespace twinrender
