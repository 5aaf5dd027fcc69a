#include "imaging/similarity.h"

#include <gtest/gtest.h>
#include <libyuv/compare.h>

#include "test_frames.h"

namespace twinrender {
namespace {

/// libyuv scores exactly one 8x8 window when it is given 9x9 pixels, and does not read the ninth row or column.
double find_libyuv_ssim_min(const FrameFormat& format, const Bytes& source, const Bytes& twin) {
  double result = 1;
  for (std::size_t top = 0; top + 8 <= format.height; top += 4) {
    for (std::size_t left = 0; left + 8 <= format.width; left += 4) {
      const std::size_t index = top * format.width + left;
      result = std::min(result, libyuv::CalcFrameSsim(&source[index], format.width, &twin[index], format.width, 9, 9));
    }
  }
  return result;
}

TEST(CompareFrames, equal_frames_have_perfect_scores) {
  for (const FrameFormat& format : test_formats) {
    const Bytes frame = create_noise_frame(format, 1);
    EXPECT_TRUE(compare_frames(format, frame, frame).meets_thresholds({0, 0, 0, 1}));
  }
}

TEST(CompareFrames, worst_window_ssim_equals_libyuv) {
  for (const FrameFormat& format : test_formats) {
    for (const int amplitude : {2, 10, 60, 255}) {
      const Bytes source = create_noise_frame(format, 1, 255 - amplitude, 255);
      for (const Bytes& twin : {create_noise_frame(format, 2, 255 - amplitude, 255),
                                adjust_luma(format, source, 0.8, 3), adjust_luma(format, source, -1, 255)}) {
        EXPECT_NEAR(compare_frames(format, source, twin).window_ssim_min, find_libyuv_ssim_min(format, source, twin),
                    1e-4);
      }
    }
  }
}

TEST(CompareFrames, detects_one_wrong_sample_at_every_index) {
  constexpr FrameFormat format{24, 16, true};
  const Bytes source(format.get_frame_size(), 100);
  for (std::size_t index = 0; index < source.size(); ++index) {
    Bytes twin = source;
    twin[index] += 80;
    const SimilarityScores scores = compare_frames(format, source, twin);
    const bool is_luma = index < format.get_luma_size();
    const bool is_chroma = !is_luma && index < format.get_luma_size() * 3 / 2;
    EXPECT_EQ(scores.block_luma_difference_max, is_chroma ? 0 : 5) << index;
    EXPECT_EQ(scores.block_chroma_difference_max, is_chroma ? 20 : 0) << index;
    EXPECT_EQ(scores.window_ssim_min < 0.95, is_luma) << index;
    EXPECT_FALSE(scores.meets_thresholds({})) << index;
  }
}

TEST(CompareFrames, mean_difference_is_absolute) {
  const Bytes source = create_noise_frame(opaque_format, 1, 50, 200);
  for (const int offset : {-2, -1, 1, 2}) {
    const SimilarityScores scores =
        compare_frames(opaque_format, source, adjust_luma(opaque_format, source, 1, offset));
    EXPECT_EQ(scores.mean_luma_difference, std::abs(offset));
    EXPECT_EQ(scores.meets_thresholds({}), std::abs(offset) == 1);
  }
}

TEST(CompareFrames, transparent_pixels_do_not_dilute_the_mean) {
  const SimilarityScores scores = compare_frames(alpha_format, create_overlay_frame(100), create_overlay_frame(103));
  EXPECT_EQ(scores.mean_luma_difference, 3);
  EXPECT_FALSE(scores.meets_thresholds({}));
}

TEST(CompareFrames, fully_transparent_frames_match) {
  const Bytes frame(alpha_format.get_frame_size());
  EXPECT_TRUE(compare_frames(alpha_format, frame, frame).meets_thresholds({}));
}

}  // namespace
}  // namespace twinrender
