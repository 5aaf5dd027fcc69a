// The similarity gate for lossy streams. Both edges summarize a frame before they encode it, so the comparison does
// not depend on the codec or its bitrate. See journal/lossy-gate.md.
#pragma once

#include "twinrender/types.h"

namespace twinrender {

/// Differences are absolute, in 8-bit levels. A cell is 1/64 of the frame's width and 1/36 of its height, but at most
/// 8x8 px.
struct SignatureThresholds {
  float mean_luma_difference_max = 1.5F;
  float cell_luma_difference_max = 6;  ///< Of cell means. It also applies to alpha.
  float cell_chroma_difference_max = 3;
  float detail_ratio_max = 1.12F;  ///< Of the root mean square luma gradients in any of 16x9 areas.
};

struct SignatureScores {
  float mean_luma_difference = 0;
  float cell_luma_difference_max = 0;
  float cell_chroma_difference_max = 0;
  float detail_ratio_max = 1;

  [[nodiscard]] bool meets_thresholds(const SignatureThresholds& thresholds) const;
};

/// Without alpha, 1,304 bytes for a small frame, 1,056 at 640x360 px and 3,752 at 1280x720 px.
[[nodiscard]] std::size_t get_signature_size(const FrameFormat& format);
[[nodiscard]] Bytes compute_signature(const FrameFormat& format, ByteView frame);
/// Unless both signatures have get_signature_size() bytes, every score is infinite.
[[nodiscard]] SignatureScores compare_signatures(const FrameFormat& format, ByteView source, ByteView twin);

}  // namespace twinrender
