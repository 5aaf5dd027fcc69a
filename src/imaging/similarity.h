#pragma once

#include <algorithm>
#include <optional>

#include "imaging/cosmetic_mask.h"

namespace twinrender {

/// The default limit on the mean difference is 0.9% of this luma, just below a flicker that viewers detect.
inline constexpr float reference_luma = 166;

/// Returns the limit on the mean difference for a frame of mean_luma. A wrong exposure changes a darker frame less, so
/// the limit falls in proportion, but not below the one level by which two renderers may round differently.
[[nodiscard]] constexpr float scale_luma_limit(float mean_luma_difference_max, float mean_luma) {
  return std::min(mean_luma_difference_max, std::max(mean_luma_difference_max * mean_luma / reference_luma, 1.0F));
}

/// Differences are absolute, in 8-bit levels. The defaults suit a lossless codec.
struct SimilarityThresholds {
  float mean_luma_difference_max = 1.5F;
  float block_luma_difference_max = 4;    ///< Of 4x4 px block means. It also applies to alpha.
  float block_chroma_difference_max = 3;  ///< Of 4x4 px block means.
  float window_ssim_min = 0.95F;          ///< Of 8x8 px windows at stride 4.
};

/// Where each local score has its worst value.
struct ScoreRegions {
  FrameRegion luma;
  FrameRegion chroma;
  FrameRegion structure;  ///< Of the SSIM or the detail ratio.
};

struct SimilarityScores {
  float mean_luma_difference = 0;
  float block_luma_difference_max = 0;
  float block_chroma_difference_max = 0;
  float window_ssim_min = 1;
  /// Set if signatures were compared. The blocks are then their cells, and window_ssim_min is NaN.
  std::optional<float> detail_ratio_max;
  ScoreRegions regions;
  float mean_luma = reference_luma;  ///< Of the source.

  [[nodiscard]] bool meets_thresholds(const SimilarityThresholds& thresholds) const;
};

/// Differences within mask do not count.
[[nodiscard]] SimilarityScores compare_frames(const FrameFormat& format, ByteView source, ByteView twin,
                                              const CosmeticMask& mask = {});

}  // namespace twinrender
