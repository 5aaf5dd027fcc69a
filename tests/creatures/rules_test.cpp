#include <gtest/gtest.h>

#include <limits>

#include "creatures/entities.h"
#include "support/known_issue.h"
#include "support/scene_script.h"

namespace twinrender::creatures {
namespace {

constexpr ViewPose north{.yaw = 0};
constexpr ViewPose south{.yaw = 32768};

class RulesTest : public testing::Test {
 protected:
  /// Opens sessions 1 and 2, both distance_cm south of a creature, whose id it returns.
  EntityId open_sessions_near_creature(int distance_cm) {
    world.open_session(3, game.encode_move({}, {}));
    const Entity creature = world.get_entities().rbegin()->second;
    const Bytes join = game.encode_move({creature.position.east_cm, creature.position.north_cm - distance_cm}, {});
    world.open_session(1, join);
    world.open_session(2, join);
    return creature.id;
  }

  [[nodiscard]] PlayerData get_data(SessionId session_id) const {
    return get_player_data(*world.find_entity(session_id));
  }

  const Game& game = get_creatures_game();
  MapWorld world{game.get_logic()};
};

TEST_F(RulesTest, move_sets_position_velocity_and_tick) {
  world.open_session(1, game.encode_move({5, 6}, {}));
  EXPECT_EQ(world.find_entity(1)->position, (WorldPosition{5, 6}));
  world.advance_to(10);
  world.apply_input(1, game.encode_move({-100, 200}, {60, -120}));
  EXPECT_EQ(extrapolate_position(*world.find_entity(1), 40), (WorldPosition{-70, 140}));
}

TEST_F(RulesTest, first_of_two_taps_in_one_tick_captures) {
  const EntityId creature_id = open_sessions_near_creature(1600);
  world.apply_input(2, game.encode_tap(north));
  world.apply_input(1, game.encode_tap(north));
  world.apply_input(2, game.encode_tap(north));
  EXPECT_EQ(get_data(2).score, 1);
  EXPECT_EQ(get_data(1).score, 0);
  EXPECT_EQ(get_data(1).tap_count, 1);
  EXPECT_EQ(world.find_entity(creature_id)->kind, captured_creature_kind);
}

TEST_F(RulesTest, tap_misses_creature_behind_the_player) {
  const EntityId creature_id = open_sessions_near_creature(1);
  world.apply_input(1, game.encode_tap(south));
  EXPECT_EQ(world.find_entity(creature_id)->kind, creature_kind);
}

TEST_F(RulesTest, known_issue_tap_misses_creature_30_degrees_aside) {
  const EntityId creature_id = open_sessions_near_creature(1600);
  for (const int degrees : {30, 330}) {
    world.apply_input(1, game.encode_tap({.yaw = static_cast<std::uint16_t>(degrees * 65536 / 360)}));
  }
  EXPECT_KNOWN_FAILURE(EXPECT_EQ(world.find_entity(creature_id)->kind, creature_kind));
}

TEST_F(RulesTest, tap_misses_distant_creature) {
  const EntityId creature_id = open_sessions_near_creature(6000);
  world.apply_input(1, game.encode_tap(north));
  EXPECT_EQ(world.find_entity(creature_id)->kind, creature_kind);
}

TEST_F(RulesTest, creatures_expire_behind_a_moving_player) {
  constexpr int move_count_per_lifetime = 80;
  world.open_session(1, {});
  for (int move_count = 1; move_count <= 1000; ++move_count) {
    world.advance_to(move_count * 30);
    world.apply_input(1, game.encode_move({move_count * 10'000, 0}, {}));
    ASSERT_LE(world.get_entities().size(), 1 + move_count_per_lifetime);
  }
  EXPECT_GT(world.get_entities().size(), move_count_per_lifetime / 2);
  world.advance_to(world.get_tick() + 40 * ticks_per_second);
  EXPECT_EQ(world.get_entities().size(), 1);
}

TEST_F(RulesTest, malformed_payload_changes_nothing) {
  open_sessions_near_creature(1600);
  std::vector<Bytes> payloads{Bytes(input_payload_size_max, 1),
                              Bytes(3, 1),
                              Bytes(13, 2),
                              Bytes(13, 0),
                              game.encode_move({std::numeric_limits<std::int32_t>::min(), 0}, {}),
                              game.encode_move({0, coordinate_max_cm + 1}, {})};
  for (Bytes payload : {game.encode_move({1, 2}, {3, 4}), game.encode_tap(north)}) {
    while (!payload.empty()) {
      payload.pop_back();
      payloads.push_back(payload);
    }
  }
  const auto expected = world.get_entities();
  for (const Bytes& payload : payloads) {
    world.apply_input(1, payload);
    EXPECT_EQ(world.get_entities(), expected);
  }
}

TEST_F(RulesTest, works_at_the_coordinate_limits) {
  for (const int sign : {-1, 1}) {
    const WorldPosition corner{sign * coordinate_max_cm, sign * coordinate_max_cm};
    const std::int16_t speed = sign * std::numeric_limits<std::int16_t>::max();
    const SessionId session_id = 2 + sign;
    world.open_session(session_id, game.encode_move(corner, {speed, speed}));
    EXPECT_EQ(world.find_entity(session_id)->position, corner);
    world.advance_to(world.get_tick() + 600);
    world.apply_input(session_id, game.encode_tap(south));
    EXPECT_EQ(get_data(session_id).tap_count, 1);
  }
}

}  // namespace
}  // namespace twinrender::creatures
