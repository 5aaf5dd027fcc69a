#include "imaging/transition.h"

#include <gtest/gtest.h>

#include "test_frames.h"

namespace twinrender {
namespace {

/// Displays a still scene every tick_step ticks until transition finishes. Returns the displayed frames.
std::vector<Bytes> display_frames(Transition& transition, const Bytes& twin, Tick tick_step = 1) {
  std::vector<Bytes> frames;
  for (Tick ticks_after = tick_step; !transition.is_finished(); ticks_after += tick_step) {
    transition.apply(ticks_after, frames.emplace_back(twin));
  }
  return frames;
}

class TransitionTest : public testing::Test {
 protected:
  const Bytes twin = create_noise_frame(opaque_format, 1, 40, 200);
  const Bytes source = adjust_luma(opaque_format, twin, 1, 2);
};

TEST_F(TransitionTest, hard_cut_shows_the_whole_difference_at_once) {
  Transition transition(opaque_format, source, twin, false);
  EXPECT_EQ(display_frames(transition, twin), std::vector<Bytes>{twin});
  EXPECT_NEAR(transition.get_flicker(), 2, 1e-3);
  EXPECT_NEAR(transition.predict_flicker(), 2, 1e-3);
}

TEST_F(TransitionTest, blend_spreads_the_difference_over_seventeen_ticks) {
  Transition transition(opaque_format, source, twin, true);
  const std::vector<Bytes> frames = display_frames(transition, twin);
  ASSERT_EQ(frames.size(), 17);
  EXPECT_EQ(frames.back(), twin);
  // The dither resolves 1/16 level.
  EXPECT_NEAR(transition.get_flicker(), 2.0 * 3 / 17, 1.0 / 16);
  EXPECT_NEAR(transition.predict_flicker(), 2.0 * 3 / 17, 1e-3);
}

TEST_F(TransitionTest, skipped_ticks_raise_the_flicker) {
  Transition transition(opaque_format, source, twin, true);
  display_frames(transition, twin, 6);
  EXPECT_NEAR(transition.get_flicker(), 2.0 * 6 / 17, 1.0 / 16);
}

TEST_F(TransitionTest, scene_change_is_not_flicker) {
  Transition transition(opaque_format, twin, twin, true);
  display_frames(transition, create_noise_frame(opaque_format, 2));
  EXPECT_EQ(transition.get_flicker(), 0);
}

TEST_F(TransitionTest, local_difference_flickers_despite_the_blend) {
  Bytes patched = twin;
  for (std::size_t row = 64; row < 72; ++row) {
    for (std::uint8_t& luma : std::span(patched).subspan(row * opaque_format.width + 120, 8)) {
      luma += 12;
    }
  }
  Transition transition(opaque_format, patched, twin, true);
  EXPECT_NEAR(transition.predict_flicker(), 4, 0.1);
  display_frames(transition, twin);
  EXPECT_NEAR(transition.get_flicker(), 4, 0.1);
}

TEST(Transition, first_frame_has_the_gain_and_offset_of_the_source) {
  for (const FrameFormat& format : test_formats) {
    const Bytes twin = create_noise_frame(format, 1, 40, 200);
    Transition transition(format, adjust_luma(format, twin, 1.17, -17), twin, true);
    const Bytes displayed = display_frames(transition, twin).front();
    const Bytes expected = adjust_luma(format, twin, 1.16, -16);
    for (std::size_t index = 0; index < twin.size(); ++index) {
      ASSERT_NEAR(displayed[index], expected[index], index < format.get_luma_size() ? 1 : 0) << index;
    }
  }
}

TEST(Transition, transparent_pixels_do_not_dilute_the_flicker) {
  const Bytes twin = create_overlay_frame(100);
  for (const bool should_blend : {false, true}) {
    Transition transition(alpha_format, create_overlay_frame(102), twin, should_blend);
    display_frames(transition, twin);
    EXPECT_NEAR(transition.get_flicker(), should_blend ? 2.0 * 3 / 17 : 2, 1.0 / 16);
  }
}

/// Returns frame with difference added to its first 8x8 px block.
Bytes change_block(Bytes frame, int difference) {
  for (std::size_t index = 0; index < 64; ++index) {
    std::uint8_t& sample = frame[index / 8 * opaque_format.width + index % 8];
    sample = std::clamp(sample + difference, 0, 255);
  }
  return frame;
}

/// Displays later_frame until transition ends, and returns the flicker.
float play_block_offsets(Transition transition, const Bytes& later_frame) {
  Bytes frame;
  for (Tick ticks_after = 1; !transition.is_finished(); ++ticks_after) {
    frame = later_frame;
    transition.apply(ticks_after, frame);
  }
  EXPECT_EQ(frame, later_frame);
  return transition.get_flicker();
}

TEST(Transition, block_offsets_hide_a_local_difference_up_to_their_limit) {
  const Bytes twin = create_noise_frame(opaque_format, 1, 60, 180);
  const auto measure_flicker = [&](int difference, float block_offset_max) {
    const Transition transition(opaque_format, change_block(twin, difference), twin, true, block_offset_max);
    const float flicker = play_block_offsets(transition, twin);
    EXPECT_NEAR(flicker, transition.predict_flicker(), 0.1);
    return flicker;
  };
  EXPECT_GT(measure_flicker(5, 0), 1.5);
  EXPECT_LT(measure_flicker(5, 6), 0.4);
  EXPECT_GT(measure_flicker(10, 6), 1.5);
  EXPECT_LT(measure_flicker(22, 24), 0.6);
  EXPECT_LT(measure_flicker(-22, 24), 0.6);
}

TEST(Transition, a_block_keeps_its_offset_while_some_samples_saturate) {
  const Bytes twin = create_noise_frame(opaque_format, 1, 60, 180);
  for (const int sign : {1, -1}) {
    const Transition transition(opaque_format, change_block(twin, sign * 15), twin, true, 24);
    EXPECT_LT(play_block_offsets(transition, change_block(twin, sign * 110)), 0.8) << sign;
  }
}

TEST(Transition, a_large_offset_beside_a_white_block_predicts_flicker) {
  Bytes twin(opaque_format.get_frame_size(), 120);
  const auto predict_flicker = [&](int difference) {
    return Transition(opaque_format, change_block(twin, difference), twin, true, 24).predict_flicker();
  };
  EXPECT_LT(predict_flicker(15), 0.6);
  for (std::size_t row = 0; row < 8; ++row) {
    std::fill_n(&twin[row * opaque_format.width + 16], 8, 255);
  }
  EXPECT_GT(predict_flicker(15), 1);
  EXPECT_LT(predict_flicker(-15), 0.6);
}

}  // namespace
}  // namespace twinrender
