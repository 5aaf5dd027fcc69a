// The gate and the blend on pairs of stereo frames.
#include <gtest/gtest.h>

#include "support/cosmetic_particles.h"
#include "twinrender/stereo.h"

namespace twinrender {
namespace {

constexpr FrameViews views{{128, 144}, eye_count};
constexpr std::size_t eye_luma_size = views.get_view_format().get_luma_size();

class StereoGate : public testing::TestWithParam<GateInput> {
 protected:
  StereoGate() {
    std::mt19937 random(1);
    std::ranges::generate(source, [&] { return 100 + random() % 40; });
    twin = source;
  }

  /// Adds amount to the luma of one of the twin's eyes.
  void add_luma(std::size_t eye_index, int amount) {
    for (std::size_t index = 0; index < eye_luma_size; ++index) {
      twin[eye_index * eye_luma_size + index] += amount;
    }
  }

  /// With a view_count of 1, it compares the frames as if they were mono.
  [[nodiscard]] ComparisonResult compare_twins(std::uint32_t view_count = eye_count) const {
    const auto receive_frame = [&](const Bytes& pixels) {
      DecodedFrame frame{.signature = compute_view_signatures({views.frame_format, view_count}, pixels, mask,
                                                              GetParam() != GateInput::pixels)};
      EXPECT_LE(frame.signature.size(), get_signature_size_max(FrameViews{views.frame_format, view_count}));
      if (GetParam() != GateInput::signatures) {
        frame.pixels.assign(pixels.begin(), pixels.end());
      }
      return frame;
    };
    ComparisonSettings settings = create_comparison_settings(views.frame_format, GetParam());
    settings.view_count = view_count;
    return compare_pair(settings, receive_frame(source), receive_frame(twin), true);
  }

  Bytes source = Bytes(views.frame_format.get_frame_size());
  Bytes twin;
  Bytes mask;
};

TEST_P(StereoGate, rejects_an_exposure_error_of_one_eye_that_the_whole_frame_would_dilute) {
  for (const std::size_t eye_index : {0, 1}) {
    twin = source;
    ASSERT_TRUE(compare_twins().transition);
    add_luma(eye_index, 2);
    ASSERT_TRUE(GetParam() != GateInput::pixels || compare_twins(1).is_match);
    const ComparisonResult result = compare_twins();
    EXPECT_FALSE(result.is_match || result.transition);
    EXPECT_EQ(result.failure.value().limit, GateLimit::mean_luma_difference_max);
    EXPECT_EQ(result.failure.value().region, create_region(0, 72 * eye_index, 128, 72));
    EXPECT_NEAR(result.scores.value().mean_luma_difference, 2, 0.01);
  }
}

TEST_P(StereoGate, rejects_a_wrong_color_in_the_right_eye_and_locates_it_there) {
  for (std::size_t row = 50; row < 54; ++row) {
    std::fill_n(&twin[views.frame_format.get_luma_size() * 5 / 4 + row * 64 + 20], 4, 200);
  }
  const GateFailure failure = compare_twins().failure.value();
  EXPECT_TRUE(get_name(failure.limit).ends_with("_chroma_difference_max"));
  EXPECT_GE(failure.region.top, 72);
  EXPECT_LT(failure.region.top, 108);
  EXPECT_GT(failure.region.top + failure.region.height, 100);
}

TEST_P(StereoGate, applies_a_mask_only_to_its_own_eye) {
  mask.resize(views.frame_format.get_luma_size());
  const auto fill_square = [](Bytes& plane, std::size_t top, std::uint8_t value) {
    for (std::size_t row = top; row < top + 8; ++row) {
      std::fill_n(&plane[row * 128 + 16], 8, value);
    }
  };
  fill_square(mask, 72 + 16, 1);
  fill_square(twin, 72 + 16, 255);
  EXPECT_TRUE(compare_twins().transition);
  fill_square(twin, 16, 255);
  EXPECT_LT(compare_twins().failure.value().region.top, 72);
}

TEST_P(StereoGate, rejects_a_mask_that_covers_one_eye) {
  mask.resize(eye_luma_size);
  mask.resize(2 * eye_luma_size, 1);
  ASSERT_TRUE(compare_twins(1).is_match);
  EXPECT_EQ(compare_twins().failure.value().limit, GateLimit::masked_ratio_max);
}

TEST_P(StereoGate, blends_each_eye_by_its_own_difference) {
  add_luma(0, 1);
  add_luma(1, -1);
  FrameTransition transition = compare_twins().transition.value();
  if (GetParam() == GateInput::signatures) {
    EXPECT_NEAR(transition.get_view(0).get_luma_correction(1).offset, -16.0 / 17, 0.01);
    EXPECT_NEAR(transition.get_view(1).get_luma_correction(1).offset, 16.0 / 17, 0.01);
    return;
  }
  Bytes displayed = twin;
  transition.blend(1, displayed);
  for (const std::size_t eye_index : {0, 1}) {
    const auto sum_luma = [&](ByteView frame) {
      const ByteView luma = views.get_luma(frame, eye_index);
      return std::reduce(luma.begin(), luma.end(), 0.0);
    };
    EXPECT_NEAR(sum_luma(displayed) / eye_luma_size, sum_luma(source) / eye_luma_size, 0.1);
  }
  // Skipping the rest of the blend shows each eye's whole difference, although their sum is 0.
  transition.measure_flicker(1, twin);
  EXPECT_LT(transition.get_flicker(), 0.2);
  transition.measure_flicker(transition.get_final_tick(), twin);
  EXPECT_NEAR(transition.get_flicker(), 1, 0.1);
}

INSTANTIATE_TEST_SUITE_P(Inputs, StereoGate,
                         testing::Values(GateInput::pixels, GateInput::signatures_and_pixels, GateInput::signatures));

TEST(StereoSignatures, never_match_if_truncated) {
  const Bytes pixels(views.frame_format.get_frame_size(), 100);
  const DecodedFrame source{.signature = compute_view_signatures(views, pixels, {}, true)};
  const ComparisonSettings settings{views.frame_format, SignatureThresholds{}, motion_radius_max, eye_count};
  ASSERT_TRUE(compare_pair(settings, source, source, true).is_match);
  for (DecodedFrame twin{.signature = source.signature}; !twin.signature.empty();) {
    twin.signature.pop_back();
    EXPECT_FALSE(compare_pair(settings, source, twin, true).is_match) << "size=" << twin.signature.size();
  }
}

}  // namespace
}  // namespace twinrender
