#pragma once

#include <optional>

#include "imaging/cosmetic_mask.h"

namespace twinrender {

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

  [[nodiscard]] bool meets_thresholds(const SimilarityThresholds& thresholds) const;
};

/// Differences within mask do not count.
[[nodiscard]] SimilarityScores compare_frames(const FrameFormat& format, ByteView source, ByteView twin,
                                              const CosmeticMask& mask = {});

}  // namespace twinrender
