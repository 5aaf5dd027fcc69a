// Second renderings and the field of view, unscaled and scaled.
#include <gtest/gtest.h>

#include "imaging/reprojection.h"
#include "support/scene_script.h"

namespace twinrender {
namespace {

class CreaturesView : public testing::TestWithParam<std::uint32_t> {
 protected:
  [[nodiscard]] Bytes render_scene(Renderer& renderer, const Scene& scene, std::uint8_t initial_sample = 0) const {
    Bytes frame(format.get_frame_size(), initial_sample);
    renderer.render(scene, frame);
    return frame;
  }

  /// Returns the ratio of the samples that differ by more than 24 levels.
  static double compute_mismatch_ratio(ByteView first, ByteView second) {
    double count = 0;
    for (std::size_t index = 0; index < first.size(); ++index) {
      count += std::abs(first[index] - second[index]) > 24 ? 1 : 0;
    }
    return count / static_cast<double>(first.size());
  }

  std::unique_ptr<Game> game = get_creatures_game().create_scaled_game(GetParam());
  FrameFormat format = game->get_profile().frame_format;
  SceneScript script{1, crowd, 40};
};

TEST_P(CreaturesView, second_renderings_change_no_first_one_and_show_their_own_tick) {
  const std::unique_ptr<Renderer> renderer = game->create_renderer({});
  const std::unique_ptr<Renderer> reference = game->create_renderer({});
  std::vector<Bytes> frames(1);
  for (api::Tick tick = 1; tick <= 40; ++tick) {
    frames.push_back(render_scene(*reference, script.get_scene(tick)));
    ASSERT_TRUE(render_scene(*renderer, script.get_scene(tick)) == frames.back()) << "tick=" << tick;
    if (tick > 6) {
      Scene scene = script.get_scene(tick - 6);
      scene.is_second_rendering = true;
      EXPECT_LT(compute_mismatch_ratio(render_scene(*renderer, scene), frames[tick - 6]), 0.001) << "tick=" << tick;
    }
  }
}

TEST_P(CreaturesView, a_reprojected_wide_frame_resembles_a_rendering_with_the_displayed_pose) {
  Scene scene = script.get_scene(40);
  const ViewPose displayed{.yaw = 128, .pitch = 256};
  const ViewPose rendered{.yaw = 64'800, .pitch = 700, .field_of_view = 19'456};
  scene.pose = displayed;
  const Bytes expected = render_scene(*game->create_renderer({}), scene);
  scene.pose = rendered;
  const Bytes frame = render_scene(*game->create_renderer({}), scene);
  Bytes display(frame.size());
  const Reprojection reprojection = compute_reprojection(ViewProjection::equirectangular, format, rendered, displayed);
  reproject_pixels(format, reprojection.matrix, frame, display);
  EXPECT_TRUE(reprojection.is_covered);
  EXPECT_LT(2 * compute_mismatch_ratio(display, expected), compute_mismatch_ratio(frame, expected));
}

TEST_P(CreaturesView, writes_every_sample_at_any_pose_and_field_of_view) {
  Scene scene = script.get_scene(20);
  for (const std::uint16_t field_of_view : {1, 9001, 16385, 27306, 65535}) {
    for (const ViewPose& pose : {ViewPose{}, {65535, 32767}, {8191, -32768}, {40'001, -7777}, {333, 6001}}) {
      scene.pose = pose;
      scene.pose.field_of_view = field_of_view;
      EXPECT_TRUE(render_scene(*game->create_renderer({}), scene) ==
                  render_scene(*game->create_renderer({}), scene, 255))
          << "field_of_view=" << field_of_view << " yaw=" << pose.yaw;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(FrameScales, CreaturesView, testing::Values(1, 3));

}  // namespace
}  // namespace twinrender
