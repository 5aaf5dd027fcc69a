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

TEST(Transition, block_offsets_hide_a_local_difference_up_to_their_limit) {
  const Bytes twin = create_noise_frame(opaque_format, 1, 60, 180);
  const auto measure_flicker = [&](int difference, float block_offset_max) {
    Bytes source = twin;
    for (std::size_t index = 0; index < 64; ++index) {
      source[index / 8 * opaque_format.width + index % 8] += difference;
    }
    Transition transition(opaque_format, source, twin, true, block_offset_max);
    Bytes frame;
    for (Tick ticks_after = 1; !transition.is_finished(); ++ticks_after) {
      frame = twin;
      transition.apply(ticks_after, frame);
    }
    EXPECT_EQ(frame, twin);
    EXPECT_NEAR(transition.get_flicker(), transition.predict_flicker(), 0.1);
    return transition.get_flicker();
  };
  EXPECT_GT(measure_flicker(5, 0), 1.5);
  EXPECT_LT(measure_flicker(5, 6), 0.4);
  EXPECT_GT(measure_flicker(10, 6), 1.5);
}

}  // namespace
}  // namespace twinrender
