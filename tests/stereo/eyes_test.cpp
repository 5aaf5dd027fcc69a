// The geometry of the eyes, their reprojection, and the stand-in game's rendering of them.
#include <gtest/gtest.h>

#include "imaging/frame_views.h"
#include "imaging/reprojection.h"
#include "imaging/rotation.h"
#include "loadgen/headset.h"
#include "support/scene_script.h"

namespace twinrender {
namespace {

constexpr std::int16_t quarter_turn = 16384;

EyeViews compute_views(const Eyes& eyes, ViewPose head, int margin = 0) {
  head.field_of_view = static_cast<std::uint16_t>(eyes.get_head_field_of_view() + 2 * margin);
  return eyes.compute_views(head);
}

std::array<int, 3> get_east_north_up(const EyeView& view) {
  return {view.pose.east_mm, view.pose.north_mm, view.pose.up_mm};
}

TEST(Eyes, turn_with_the_head) {
  using Offset = std::array<int, 3>;
  EXPECT_EQ(get_east_north_up(compute_views(headset_eyes, {})[0]), (Offset{-32, 0, 0}));
  EXPECT_EQ(get_east_north_up(compute_views(headset_eyes, {.yaw = quarter_turn, .up_mm = 5})[1]), (Offset{0, -32, 5}));
  EXPECT_EQ(get_east_north_up(compute_views(headset_eyes, {.roll = quarter_turn})[1]), (Offset{0, 0, -32}));
  const Eyes protruding{{.forward_mm = 90, .field_of_view = headset_eyes.left.field_of_view}, headset_eyes.right};
  EXPECT_EQ(get_east_north_up(compute_views(protruding, {.pitch = quarter_turn})[0]), (Offset{0, 0, 90}));
  EXPECT_EQ(compute_views(headset_eyes, {.east_mm = 32767})[1].pose.east_mm, 32767);
}

TEST(Eyes, without_a_cant_have_the_heads_angles) {
  for (const ViewPose& head : {ViewPose{}, {65535, -16000, 32767}, {32768, 123, -32768}, {40'001, 16'383, -7777}}) {
    const ViewPose eye = compute_views(headset_eyes, head)[1].pose;
    EXPECT_EQ(std::tie(eye.yaw, eye.pitch, eye.roll), std::tie(head.yaw, head.pitch, head.roll));
  }
}

TEST(Eyes, are_canted_about_the_heads_own_axes_at_any_pitch) {
  Eyes eyes = headset_eyes;
  eyes.left.yaw = -1820;
  EXPECT_EQ(compute_views(eyes, {.yaw = 5000})[0].pose.yaw, 5000 - 1820);
  EXPECT_EQ(compute_views(eyes, {.roll = quarter_turn})[0].pose.pitch, 1820);
  eyes.left.pitch = 700;
  eyes.left.roll = 300;
  for (const std::int16_t pitch : {-32768, -16384, -15'000, 0, 15'684, 16384, 20'000}) {
    const ViewPose head{9000, pitch, -400};
    const Matrix cant =
        multiply_matrices(transpose_matrix(get_rotation(head)), get_rotation(compute_views(eyes, head)[0].pose));
    const ViewPose actual = get_orientation(cant);
    EXPECT_NEAR(static_cast<std::int16_t>(actual.yaw), -1820, 1) << "pitch=" << pitch;
    EXPECT_NEAR(actual.pitch, 700, 1) << "pitch=" << pitch;
    EXPECT_NEAR(actual.roll, 300, 1) << "pitch=" << pitch;
  }
}

TEST(Eyes, gain_the_margin_on_every_border_up_to_80_degrees) {
  EXPECT_EQ(compute_views(headset_eyes, {})[0].field_of_view, headset_eyes.left.field_of_view);
  EXPECT_EQ(compute_views(headset_eyes, {}, 1000)[1].field_of_view, (FieldOfView{-8282, 10'830, 9010, -11'012}));
  EXPECT_EQ(headset_eyes.compute_views({.field_of_view = 0})[1].field_of_view, headset_eyes.right.field_of_view);
  EXPECT_EQ(headset_eyes.compute_views({.field_of_view = 65535})[0].field_of_view,
            (FieldOfView{-14564, 14564, 14564, -14564}));
}

TEST(EyeReprojection, is_covered_until_a_turn_exceeds_the_margin) {
  for (const std::size_t index : {0, 1}) {
    const EyeView rendered = compute_views(headset_eyes, {}, 1500)[index];
    const auto is_covered = [&](const ViewPose& head) {
      return compute_reprojection(rendered, compute_views(headset_eyes, head)[index]).is_covered;
    };
    EXPECT_TRUE(is_covered({}) && is_covered({.yaw = 800}) && is_covered({.pitch = -800}));
    EXPECT_FALSE(is_covered({.yaw = 1600}) || is_covered({.pitch = 1600}) || is_covered({.yaw = 32768}));
  }
}

TEST(EyeReprojection, reads_no_pixel_of_the_other_eye) {
  const FrameViews views{{16, 32, true}, eye_count};
  Bytes frame;
  for (const std::size_t plane_size : {512, 128, 128, 512}) {
    frame.insert(frame.end(), plane_size / 2, 10);
    frame.insert(frame.end(), plane_size / 2, 200);
  }
  const std::array<ReprojectionMatrix, 2> matrices{{{1, 0, 0, 0, 1, 0.6F, 0, 0, 1}, {1, 0, 0, 0, 1, -0.6F, 0, 0, 1}}};
  Bytes display(frame.size());
  reproject_pixels(views.frame_format, matrices, frame, display);
  EXPECT_TRUE(display == frame);
}

class CreaturesEyes : public testing::TestWithParam<std::uint32_t> {
 protected:
  [[nodiscard]] Bytes render_views(const EyeViews& eyes, std::uint8_t initial_sample = 0) const {
    Scene scene = script.get_scene(40);
    scene.eyes = eyes;
    Bytes frame(views.frame_format.get_frame_size(), initial_sample);
    game->create_renderer({})->render(scene, frame);
    return frame;
  }

  [[nodiscard]] Bytes extract_view(ByteView frame, std::size_t index) const {
    Bytes storage;
    std::ignore = views.extract_view(frame, index, storage);
    return storage;
  }

  static std::ptrdiff_t count_mismatches(ByteView first, ByteView second) {
    return std::transform_reduce(first.begin(), first.end(), second.begin(), std::ptrdiff_t{0}, std::plus{},
                                 [](int left, int right) { return std::abs(left - right) > 24 ? 1 : 0; });
  }

  std::unique_ptr<Game> game = get_creatures_game().create_scaled_game(GetParam());
  FrameViews views{get_stereo_format(game->get_profile().frame_format), eye_count};
  SceneScript script{1, crowd, 40};
};

// The game has its own camera code, so this also checks the conventions of the reprojection.
TEST_P(CreaturesEyes, a_reprojected_frame_resembles_a_rendering_with_the_displayed_pose) {
  const EyeViews displayed = compute_views(headset_eyes, {.yaw = 128, .pitch = 2256, .roll = 3000});
  const EyeViews rendered = compute_views(headset_eyes, {.yaw = 65'200, .pitch = 2900, .roll = 2200}, 2000);
  const Bytes expected = render_views(displayed);
  const Bytes frame = render_views(rendered);
  const std::array matrices{compute_reprojection(rendered[0], displayed[0]).matrix,
                            compute_reprojection(rendered[1], displayed[1]).matrix};
  Bytes display(frame.size());
  reproject_pixels(views.frame_format, matrices, frame, display);
  for (const std::size_t index : {0, 1}) {
    EXPECT_LT(2 * count_mismatches(extract_view(display, index), extract_view(expected, index)),
              count_mismatches(extract_view(frame, index), extract_view(expected, index)));
  }
}

TEST_P(CreaturesEyes, each_half_depends_only_on_its_own_view) {
  EyeViews eyes = compute_views(headset_eyes, {.yaw = 3000});
  const Bytes frame = render_views(eyes);
  std::swap(eyes[0], eyes[1]);
  EXPECT_TRUE(extract_view(render_views(eyes), 1) == extract_view(frame, 0));
  // Only the position now distinguishes the eyes.
  eyes[1].field_of_view = eyes[0].field_of_view;
  const Bytes parallax_frame = render_views(eyes);
  EXPECT_FALSE(extract_view(parallax_frame, 0) == extract_view(parallax_frame, 1));
}

TEST_P(CreaturesEyes, writes_every_sample_at_any_pose_and_field_of_view) {
  for (const int margin : {0, 20'000}) {
    for (const ViewPose& head : {ViewPose{}, {65535, 32767}, {8191, -16384, 9000}, {40'001, 16'000, -32768}}) {
      const EyeViews eyes = compute_views(headset_eyes, head, margin);
      const Bytes frame = render_views(eyes);
      std::ignore = render_views(compute_views(headset_eyes, {.yaw = 20'000, .east_mm = 900}));
      EXPECT_TRUE(render_views(eyes, 255) == frame) << "margin=" << margin << " yaw=" << head.yaw;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(FrameScales, CreaturesEyes, testing::Values(1, 2, 5));

}  // namespace
}  // namespace twinrender
