#include "dashboard/gate_scores.h"

#include <gtest/gtest.h>

#include "client/gate/frame_comparison.h"
#include "imaging/test_frames.h"

namespace twinrender {
namespace {

DecodedFrame create_frame(const Bytes& pixels) {
  return {.signature = compute_signature(opaque_format, pixels), .pixels = AlignedBytes(pixels.begin(), pixels.end())};
}

TEST(GateScores, have_the_limits_of_the_gate_that_judged_them) {
  const DecodedFrame source = create_frame(create_noise_frame(opaque_format, 1, 100, 140));
  const DecodedFrame flat_twin = create_frame(Bytes(opaque_format.get_frame_size(), 120));
  const SimilarityScores scores =
      compare_pair({opaque_format, SignatureThresholds{}}, source, flat_twin, false).scores.value();
  EXPECT_TRUE(std::isnan(scores.window_ssim_min));
  const nlohmann::json lossy = describe_gate_scores(scores);
  EXPECT_EQ(lossy.at("cell_luma_difference_max").at("limit"), SignatureThresholds{}.cell_luma_difference_max);
  EXPECT_GT(lossy.at("detail_ratio_max").at("value"), lossy.at("detail_ratio_max").at("limit"));
  EXPECT_FALSE(lossy.contains("window_ssim_min"));

  const nlohmann::json lossless = describe_gate_scores(
      compare_pair({opaque_format, SimilarityThresholds{}}, source, flat_twin, false).scores.value());
  EXPECT_EQ(lossless.at("block_luma_difference_max").at("limit"), SimilarityThresholds{}.block_luma_difference_max);
  EXPECT_LT(lossless.at("window_ssim_min").at("value"), lossless.at("window_ssim_min").at("limit"));
  EXPECT_FALSE(lossless.contains("detail_ratio_max"));
}

}  // namespace
}  // namespace twinrender
