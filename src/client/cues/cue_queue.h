#pragma once

#include <optional>

#include "protocol/frame_cue.h"
#include "protocol/recent_cue_ids.h"

namespace twinrender {

/// Collects the cues of all streams' received frames, and releases each id once, with a displayed frame.
class CueQueue {
 public:
  /// Bounds the cues that wait for their frame, and those that wait for take_cue(). The oldest are dropped.
  static constexpr std::size_t cue_count_max = 4096;

  /// Takes the cues of a received frame, whether or not that is ever displayed.
  void add_cues(StreamEpoch epoch, std::vector<FrameCue> cues);
  /// Releases the cues up to tick of this stream, and of those that were displayed before it.
  void record_displayed_frame(StreamEpoch epoch, Tick tick) {
    if (!pending_.empty()) {
      release_cues(epoch, tick);
    }
    displayed_epoch_ = epoch;
  }
  /// Returns the oldest released cue.
  [[nodiscard]] std::optional<FrameCue> take_cue();

 private:
  struct PendingCue {
    StreamEpoch epoch = 0;
    FrameCue cue;
  };

  void release_cues(StreamEpoch epoch, Tick tick);

  std::vector<PendingCue> pending_;
  StreamEpoch displayed_epoch_ = 0;
  std::vector<FrameCue> released_;
  RecentCueIds released_ids_;
};

}  // namespace twinrender
