#include "client/gate/failed_limit.h"

namespace twinrender {
namespace {

/// Requires a failure. Any visible difference also misses the limit on structure, so that one comes last.
GateFailure select_failure(std::initializer_list<GateFailure> differences, const GateFailure& structure) {
  std::optional<GateFailure> worst;
  for (const GateFailure& difference : differences) {
    if (difference.value > difference.threshold &&
        (!worst || difference.value * worst->threshold > worst->value * difference.threshold)) {
      worst = difference;
    }
  }
  return worst.value_or(structure);
}

}  // namespace

std::optional<GateFailure> find_failed_limit(const FrameFormat& format, const SimilarityScores& scores,
                                             const SimilarityThresholds& thresholds) {
  if (scores.meets_thresholds(thresholds)) {
    return std::nullopt;
  }
  return select_failure(
      {{GateLimit::mean_luma_difference_max, scale_luma_limit(thresholds.mean_luma_difference_max, scores.mean_luma),
        scores.mean_luma_difference, get_frame_region(format)},
       {GateLimit::block_luma_difference_max, thresholds.block_luma_difference_max, scores.block_luma_difference_max,
        scores.regions.luma},
       {GateLimit::block_chroma_difference_max, thresholds.block_chroma_difference_max,
        scores.block_chroma_difference_max, scores.regions.chroma}},
      {GateLimit::window_ssim_min, thresholds.window_ssim_min, scores.window_ssim_min, scores.regions.structure});
}

std::optional<GateFailure> find_failed_limit(const FrameFormat& format, const SignatureScores& scores,
                                             const SignatureThresholds& thresholds) {
  if (scores.meets_thresholds(thresholds)) {
    return std::nullopt;
  }
  return select_failure(
      {{GateLimit::mean_luma_difference_max, scale_luma_limit(thresholds.mean_luma_difference_max, scores.mean_luma),
        scores.mean_luma_difference, get_frame_region(format)},
       {GateLimit::cell_luma_difference_max, thresholds.cell_luma_difference_max, scores.cell_luma_difference_max,
        scores.regions.luma},
       {GateLimit::cell_chroma_difference_max, thresholds.cell_chroma_difference_max, scores.cell_chroma_difference_max,
        scores.regions.chroma}},
      {GateLimit::detail_ratio_max, thresholds.detail_ratio_max, scores.detail_ratio_max, scores.regions.structure});
}

std::optional<GateFailure> find_failed_limit(const CosmeticMask& mask) {
  const LocatedScore coverage = mask.get_coverage();
  if (coverage.value <= mask_coverage_max) {
    return std::nullopt;
  }
  return GateFailure{GateLimit::masked_ratio_max, mask_coverage_max, coverage.value, coverage.region};
}

}  // namespace twinrender
