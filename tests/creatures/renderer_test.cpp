#include "creatures/entities.h"
#include "imaging/similarity.h"
#include "support/scene_script.h"
#include "support/simd_targets.h"

namespace twinrender::creatures {
namespace {

const Game& game = get_creatures_game();

Bytes render_first_frame(const Scene& scene, const RendererSettings& settings = {}) {
  return render_frame(*game.create_renderer(settings), scene);
}

/// Renders one entity as seen from the origin.
Bytes render_entity(const Entity& entity, Tick tick = 0, const ViewPose& pose = {}) {
  const Entity avatar;
  const std::array entities{&entity};
  return render_first_frame({tick, 0, pose, &avatar, entities});
}

/// Returns the mean column of the luma samples that entity changes, or -1 if there are none.
int find_entity_column(const Entity& entity, const ViewPose& pose) {
  const FrameFormat& format = game.get_profile().frame_format;
  const Bytes frame = render_entity(entity, 0, pose);
  const Bytes background = render_entity({.kind = captured_creature_kind}, 0, pose);
  int column_sum = 0;
  int count = 0;
  for (std::size_t index = 0; index < format.get_luma_size(); ++index) {
    if (frame[index] != background[index]) {
      column_sum += index % format.width;
      ++count;
    }
  }
  return count == 0 ? -1 : column_sum / count;
}

TEST(CreaturesRenderer, draws_an_entity_at_its_bearing) {
  for (int bearing = 0; bearing < 65536; bearing += 2731) {
    const Entity player{.position = {compute_sine(bearing), compute_cosine(bearing)}, .kind = player_kind};
    const auto find_column = [&](int turn) {
      return find_entity_column(player, {.yaw = static_cast<std::uint16_t>(bearing + turn)});
    };
    EXPECT_NEAR(find_column(0), 64, 2) << bearing;
    EXPECT_NEAR(find_column(4096), 32, 2) << bearing;
    EXPECT_NEAR(find_column(-8192), 126, 2) << bearing;
    EXPECT_EQ(find_column(16384), -1) << bearing;
  }
}

TEST(CreaturesRenderer, extrapolates_to_the_scene_tick) {
  const Entity moving{.position = {0, 1000}, .velocity = {600, 0}, .kind = player_kind, .position_tick = 10};
  EXPECT_EQ(render_entity(moving, 40), render_entity({.position = {300, 1000}, .kind = player_kind}, 40));
  EXPECT_NE(render_entity(moving, 40), render_entity({.position = {0, 1000}, .kind = player_kind}, 40));
}

TEST(CreaturesRenderer, entity_order_does_not_matter) {
  // Many of these share a position, so that distance alone does not order them.
  std::mt19937 random(1);
  std::vector<Entity> players(game.get_profile().visible_entity_count_max);
  std::vector<const Entity*> entities;
  for (Entity& player : players) {
    player = {.id = random(), .position = {static_cast<int>(random() % 3) * 20, static_cast<int>(random() % 3) * 50}};
    entities.push_back(&player);
  }
  const Entity avatar;
  const Scene scene{.avatar = &avatar, .entities = entities};
  const Bytes expected = render_first_frame(scene);
  for (int shuffle_count = 0; shuffle_count < 20; ++shuffle_count) {
    std::ranges::shuffle(entities, random);
    EXPECT_EQ(render_first_frame(scene), expected);
  }
}

TEST(CreaturesRenderer, every_target_draws_the_same_frames_at_any_pose) {
  const SceneScript script(1, crowd, 200);
  const auto render_frames = [&script] {
    const auto renderer = game.create_renderer({.site_id = "site"});
    std::vector<Bytes> frames;
    for (Tick tick = 1; tick <= 200; ++tick) {
      Scene scene = script.get_scene(tick);
      if (tick > 100) {
        scene.pose.yaw += hash_integer(tick) % (tick * 200);
        scene.pose.pitch = hash_integer(tick + 1000) >> (tick % 4 + 16);
      }
      frames.push_back(render_frame(*renderer, scene));
    }
    return frames;
  };
  const std::vector<Bytes> expected = render_frames();
  run_on_each_simd_target([&] { EXPECT_TRUE(render_frames() == expected); });
}

TEST(CreaturesRenderer, sites_differ_slightly_and_extra_cost_is_invisible) {
  const SceneScript script(1, street, 1);
  const Scene scene = script.get_scene(1);
  const Bytes frame = render_first_frame(scene, {.site_id = "s0"});
  EXPECT_EQ(render_first_frame(scene, {.site_id = "s0", .extra_cost = 3, .serial_cost = 3}), frame);
  int different_count = 0;
  for (int site = 1; site <= 100; ++site) {
    const Bytes other = render_first_frame(scene, {.site_id = "s" + std::to_string(site)});
    different_count += other != frame ? 1 : 0;
    EXPECT_TRUE(compare_frames(game.get_profile().frame_format, frame, other).meets_thresholds({1, 1, 0, 0.98F}))
        << site;
  }
  EXPECT_GT(different_count, 80);
}

TEST(CreaturesRenderer, rejects_unknown_defect) {
  EXPECT_THROW(std::ignore = game.create_renderer({.defect = "blur"}), std::invalid_argument);
}

}  // namespace
}  // namespace twinrender::creatures
