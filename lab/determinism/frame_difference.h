#pragma once

#include "determinism/blocking_renderer.h"
#include "imaging/cosmetic_mask.h"
#include "imaging/rgb_image.h"
#include "protocol/gate_failure.h"

namespace twinrender {

/// Two frames of one scene that differ outside their masks, or whose masks cover too much.
struct FrameDifference {
  FrameFormat format;
  Bytes source;
  Bytes twin;
  CosmeticMask mask;  ///< The union of both.
  /// Of the gate for a lossless codec, with the default thresholds. Absent if it accepts the difference.
  std::optional<GateFailure> gate_failure;
};

[[nodiscard]] std::optional<FrameDifference> find_frame_difference(const FrameFormat& format, const MaskedFrame& source,
                                                                   const MaskedFrame& twin);
/// Draws the source's frame, the twin's, and a map with the mask in blue, other differences in red, and the region of
/// gate_failure in a yellow outline.
[[nodiscard]] RgbImage draw_frame_difference(const FrameDifference& difference);

}  // namespace twinrender
