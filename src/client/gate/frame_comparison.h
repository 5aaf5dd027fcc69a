#pragma once

#include "client/transport/decode_queue.h"
#include "imaging/frame_transition.h"
#include "imaging/similarity.h"
#include "protocol/gate_failure.h"
#include "video/view_signatures.h"

namespace twinrender {

struct ComparisonSettings {
  FrameFormat format;
  /// SignatureThresholds if the codec is lossy or the frames have no pixels.
  std::variant<SimilarityThresholds, SignatureThresholds> thresholds;
  std::size_t motion_radius = motion_radius_max;  ///< See Transition.
  std::uint32_t view_count = 1;                   ///< Of format.
};

struct ComparisonResult {
  /// Empty if the frames have different states or poses, or lack their signatures. A signature has no SSIM. Each
  /// score is that of the worse view.
  std::optional<SimilarityScores> scores;
  /// The scores meet every threshold, and the masks cover at most mask_coverage_max.
  bool is_match = false;
  /// There are no scores, and the twin is not the cause: the tick has no signature, or the source has stalled.
  bool is_inconclusive = false;
  /// Set if it was requested, the frames match, and the switch will not flicker.
  std::optional<FrameTransition> transition;
  /// Set if there are scores that do not match, or if the switch would flicker.
  std::optional<GateFailure> failure;
};

/// Compares a source's frame with the twin's frame of the same tick, outside their masks. Each view must meet
/// every limit by itself. later_frames are the twin's.
[[nodiscard]] ComparisonResult compare_pair(const ComparisonSettings& settings, const DecodedFrame& source,
                                            const DecodedFrame& twin, bool should_prepare_transition,
                                            std::span<const DecodedFramePointer> later_frames = {});

}  // namespace twinrender
