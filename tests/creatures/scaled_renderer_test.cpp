#include "support/scene_script.h"
#include "support/simd_targets.h"

namespace twinrender {
namespace {

const Game& game = get_creatures_game();

Bytes render_scaled_frame(const Scene& scene, std::uint32_t frame_scale, std::uint8_t initial_sample = 0) {
  const std::unique_ptr<Game> scaled = game.create_scaled_game(frame_scale);
  Bytes frame(scaled->get_profile().frame_format.get_frame_size(), initial_sample);
  scaled->create_renderer({})->render(scene, frame);
  return frame;
}

TEST(ScaledGame, has_its_own_format_and_compatibility) {
  EXPECT_EQ(game.create_scaled_game(5)->get_profile().frame_format, (FrameFormat{640, 360}));
  EXPECT_NE(game.create_scaled_game(5)->get_profile().compatibility_id, game.get_profile().compatibility_id);
  EXPECT_EQ(game.create_scaled_game(1)->get_profile().compatibility_id, game.get_profile().compatibility_id);
  EXPECT_THROW(std::ignore = game.create_scaled_game(0), std::invalid_argument);
  EXPECT_THROW(std::ignore = game.create_scaled_game(16), std::invalid_argument);
}

TEST(ScaledGame, writes_every_sample_equally_on_every_target_at_any_pose) {
  const SceneScript script(1, crowd, 20);
  Scene scene = script.get_scene(20);
  for (const std::uint32_t frame_scale : {2, 5, 15}) {
    for (const ViewPose& pose : {ViewPose{}, {65535, 32767}, {8191, -32768}, {40'001, -777}}) {
      scene.pose = pose;
      const Bytes expected = render_scaled_frame(scene, frame_scale, 255);
      run_on_each_simd_target([&] { EXPECT_TRUE(render_scaled_frame(scene, frame_scale) == expected) << frame_scale; });
    }
  }
}

TEST(ScaledGame, shows_the_unscaled_scene_with_texture) {
  const SceneScript script(1, crowd, 20);
  Scene scene = script.get_scene(20);
  scene.pose = {.yaw = 128 * 77};
  const Bytes unscaled = render_scaled_frame(scene, 1);
  const Bytes scaled = render_scaled_frame(scene, 5);
  std::size_t similar_count = 0;
  std::size_t textured_count = 0;
  for (std::size_t index = 0; index < 128 * 72; ++index) {
    const std::size_t center = (index / 128 * 5 + 2) * 640 + index % 128 * 5 + 2;
    similar_count += std::abs(scaled[center] - unscaled[index]) < 20 ? 1 : 0;
    textured_count += scaled[center] != scaled[center + 1] ? 1 : 0;
  }
  EXPECT_GT(similar_count, 128 * 72 * 9 / 10);
  EXPECT_GT(textured_count, 128 * 72 / 2);
}

}  // namespace
}  // namespace twinrender
