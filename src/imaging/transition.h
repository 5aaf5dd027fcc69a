#pragma once

#include "twinrender/types.h"

namespace twinrender {

/// The display of the ticks after a switch. It decays a fitted gain and offset and measures the flicker shown.
class Transition {
 public:
  /// source is the last source frame displayed, and twin is the twin's frame of the same tick. Without should_blend
  /// the switch is a hard cut, which is only measured.
  Transition(const FrameFormat& format, ByteView source, ByteView twin, bool should_blend);

  /// Returns the flicker that the transition will show if the scene stands still.
  [[nodiscard]] float predict_flicker() const;
  /// Turns the twin's frame, ticks_after >= 1 ticks after the pair, into the displayed frame.
  void apply(Tick ticks_after, MutableByteView frame);
  [[nodiscard]] bool is_finished() const;
  /// Returns the largest flicker of the frames so far. Above 1 is visible.
  [[nodiscard]] float get_flicker() const;
};

}  // namespace twinrender
