#include "dashboard/gate_scores.h"

#include "video/frame_signature.h"

namespace twinrender {

nlohmann::json describe_gate_scores(const SimilarityScores& scores) {
  nlohmann::json result;
  const auto add_score = [&](const char* name, float value, float limit) {
    result[name] = {{"value", value}, {"limit", limit}};
  };
  if (scores.detail_ratio_max) {
    const SignatureThresholds limits;
    add_score("mean_luma_difference", scores.mean_luma_difference,
              scale_luma_limit(limits.mean_luma_difference_max, scores.mean_luma));
    add_score("cell_luma_difference_max", scores.block_luma_difference_max, limits.cell_luma_difference_max);
    add_score("cell_chroma_difference_max", scores.block_chroma_difference_max, limits.cell_chroma_difference_max);
    add_score("detail_ratio_max", *scores.detail_ratio_max, limits.detail_ratio_max);
  } else {
    const SimilarityThresholds limits;
    add_score("mean_luma_difference", scores.mean_luma_difference,
              scale_luma_limit(limits.mean_luma_difference_max, scores.mean_luma));
    add_score("block_luma_difference_max", scores.block_luma_difference_max, limits.block_luma_difference_max);
    add_score("block_chroma_difference_max", scores.block_chroma_difference_max, limits.block_chroma_difference_max);
    add_score("window_ssim_min", scores.window_ssim_min, limits.window_ssim_min);
  }
  return result;
}

}  // namespace twinrender
