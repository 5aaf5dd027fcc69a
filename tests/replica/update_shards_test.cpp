// The feed of many edges in a world whose cells are crowded, built by several threads.
#include "logic/feed/update_shards.h"

#include <gtest/gtest.h>

#include <random>

#include "edge/replica/world_version.h"
#include "logic/apply/task_pool.h"
#include "support/brute_force_nearest.h"
#include "support/logic_script.h"

namespace twinrender {
namespace {

constexpr std::int32_t range_cm = 15'000;
constexpr std::uint32_t visible_count = 64;

/// The first viewer_count sessions are on subscribed edges, and the others only fill the world.
class DenseWorld : public LogicScript {
 public:
  static constexpr std::uint64_t edge_count = 40;
  static constexpr std::uint64_t viewer_count = 80;

  DenseWorld(std::uint64_t session_count, std::int32_t extent_cm) : session_count_(session_count) {
    std::vector<Command> joins;
    for (std::uint64_t id = 1; id <= session_count; ++id) {
      joins.emplace_back(
          make_join(id, id <= viewer_count ? id % edge_count : edge_count, draw_position({}, extent_cm)));
    }
    apply_commands(joins);
  }

  /// Returns the result of UpdateBuilder::add_edge().
  std::size_t subscribe_edge(std::uint64_t edge_index) {
    if (std::exchange(versions_[edge_index], std::make_shared<WorldVersion>(game.get_profile()))) {
      shards_.remove_edge(edge_index);
    }
    auto [message, entity_count] = shards_.add_edge({edge_index, 1, edge_index, visible_count}, {});
    receive_update({edge_index, std::move(message)});
    return entity_count;
  }

  /// One in move_divisor sessions moves by up to step_cm along each axis, and a viewer changes its edge.
  void run_tick(std::uint32_t move_divisor, std::int32_t step_cm) {
    std::vector<Command> commands;
    for (std::uint64_t id = 1; id <= session_count_; ++id) {
      if (random() % move_divisor == 0) {
        const InputSequence last = find_session(id)->inputs.input_sequence;
        const WorldPosition position = draw_position(state.get_entities().find_entity(id)->position, step_cm);
        commands.emplace_back(InputCommand{id, last + 1, last, MarkerGame::encode_position(position)});
      }
    }
    const Session& viewer = *find_session(1 + random() % viewer_count);
    commands.emplace_back(
        AttachCommand{viewer.id, viewer.highest_epoch + 1, viewer.highest_epoch, random() % edge_count});
    std::size_t update_count = 0;
    shards_.build_updates(apply_commands(commands), {}, [&](const std::vector<UpdateShards::Update>& updates) {
      std::ranges::for_each(updates, [this](const UpdateShards::Update& update) { receive_update(update); });
      update_count += updates.size();
    });
    EXPECT_EQ(update_count, edge_count);
  }

  void expect_exact_views() {
    for (std::uint64_t id = 1; id <= viewer_count; ++id) {
      const Entity avatar = *state.get_entities().find_entity(id);
      std::vector<Entity> expected =
          copy_entities(state.get_entities().find_nearest(avatar.position, range_cm, visible_count + 1));
      std::erase(expected, avatar);
      std::ranges::sort(expected, {}, &Entity::id);
      for (const Instance& instance : find_session(id)->instances) {
        const WorldVersion& version = *versions_[instance.boot_id.get_value()];
        VisibilityCache cache;
        std::vector<const Entity*> visible;
        std::ignore = version.collect_visible_entities(*version.find_session(id), cache, visible);
        std::ranges::sort(visible, {}, &Entity::id);
        ASSERT_TRUE(copy_entities(visible) == expected) << "session_id=" << id << " tick=" << state.get_tick();
      }
    }
  }

  std::mt19937 random{1};

 private:
  WorldPosition draw_position(WorldPosition center, std::int32_t offset_max_cm) {
    std::uniform_int_distribution offset(-offset_max_cm, offset_max_cm);
    return {center.east_cm + offset(random), center.north_cm + offset(random)};
  }

  void receive_update(const UpdateShards::Update& update) {
    WorldVersionPointer& version = versions_[update.connection_id];
    version = version->apply_update(std::get<FeedUpdate>(decode_message<FeedResponse>(update.message).value()));
    check_invariant(version != nullptr, "the update of connection_id={} is inconsistent", update.connection_id);
  }

  std::uint64_t session_count_;
  TaskPool pool_{4};
  UpdateShards shards_{state, &pool_};
  std::array<WorldVersionPointer, edge_count> versions_;
};

/// In the wider world, the cells hover around the size at which they count as crowded.
TEST(UpdateShards, views_stay_exact_while_players_move_and_change_edges) {
  for (const std::int32_t extent_cm : {20'000, 37'500}) {
    DenseWorld world(13'000, extent_cm);
    for (std::uint64_t edge_index = 0; edge_index < DenseWorld::edge_count; ++edge_index) {
      world.subscribe_edge(edge_index);
    }
    for (int tick = 0; tick < 300; ++tick) {
      // Most viewers stand still for several retention periods while their neighbors leave.
      tick < 20 ? world.run_tick(6, 3000) : world.run_tick(100, 10'000);
      world.subscribe_edge(world.random() % 4);
      ASSERT_NO_FATAL_FAILURE(world.expect_exact_views()) << "extent_cm=" << extent_cm;
    }
  }
}

TEST(UpdateShards, a_subscription_reads_only_the_crowded_cells_that_its_sessions_see) {
  constexpr std::size_t cell_entity_count = 700;
  DenseWorld world(100 * cell_entity_count, 37'500);
  // Each of the edge's two sessions has at least 9 such cells in its neighborhood, and sees at most 4.
  EXPECT_LT(world.subscribe_edge(1), 8 * cell_entity_count);
}

}  // namespace
}  // namespace twinrender
