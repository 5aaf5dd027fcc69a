#include <gtest/gtest.h>

#include <set>

#include "logic/consensus/storage_format.h"
#include "logic/replica.h"
#include "support/feed_cluster.h"

namespace twinrender {
namespace {

constexpr EntityId flash_id = game_entity_bit | 999;

/// One entity has another kind in each build, except at the checkpoints, so no replica halts.
class FlashingGame final : public MarkerGame {
 public:
  Entity open_session(World& world, api::SessionId /*session_id*/, ByteView /*join_payload*/) const override {
    handle_timer(world, flash_id);
    return {};
  }
  void handle_timer(World& world, EntityId id) const override {
    const std::uint64_t phase = world.get_tick() % checkpoint_tick_interval;
    world.put_entity({.id = id, .kind = phase == 0 ? 0 : kind});
    world.set_timer(id, world.get_tick() + 1);
  }

  std::uint32_t kind = 1;
};

struct FlashingBuilds {
  FlashingGame correct_game;
  FlashingGame outvoted_game;
};

class TransientDivergenceTest : public testing::Test, public FlashingBuilds, public FeedCluster {
 protected:
  TransientDivergenceTest() {
    for (std::size_t index = 0; index < node_count; ++index) {
      restart_node(index, index == 0 ? outvoted_game : correct_game);
    }
    run_for(3s);
    client.submit_command(make_join(1, boot_id));
    run_for(2s);
  }

  [[nodiscard]] std::uint32_t read_flash_kind(ByteView snapshot) const {
    LogicState state(correct_game.get_profile(), correct_game);
    state.restore_snapshot(snapshot);
    return state.get_entities().find_entity(flash_id)->kind;
  }
};

TEST_F(TransientDivergenceTest, backup_that_starts_during_a_single_divergence_starts_again) {
  LogicNode& node = *nodes[0]->logic;
  while (node.get_state().get_tick() % checkpoint_tick_interval != 1) {
    run_for(1ms);
  }
  outvoted_game.kind = 2;
  node.request_backup();
  run_for(50ms);
  outvoted_game.kind = 1;
  run_for(2s);
  EXPECT_NE(read_flash_kind(node.take_backup().value().snapshot.copy_bytes()), 2U);
}

TEST_F(TransientDivergenceTest, backup_holds_no_outvoted_state) {
  outvoted_game.kind = 2;
  for (int attempt = 0; attempt < 4; ++attempt) {
    nodes[0]->logic->request_backup();
    run_for(1s);
    EXPECT_NE(read_flash_kind(nodes[0]->logic->take_backup().value().snapshot.copy_bytes()), 2U);
  }
}

TEST_F(TransientDivergenceTest, log_snapshot_holds_no_outvoted_state) {
  outvoted_game.kind = 2;
  std::set<LogIndex> indexes;
  for (int attempt = 0; attempt < 3; ++attempt) {
    run_for(3s);
    const SnapshotView snapshot = decode_snapshot(nodes[0]->disk.get_files().at(snapshot_file_name)).value();
    indexes.insert(snapshot.position.index);
    EXPECT_NE(read_flash_kind(snapshot.state), 2U);
  }
  EXPECT_EQ(indexes.size(), 3U);
}

TEST(SnapshotWriter, trusts_no_checkpoint_that_the_log_has_skipped) {
  LogicScript script;
  SnapshotWriter writer(script.state);
  const auto apply_checkpoint = [&] {
    script.apply_commands({}, checkpoint_tick_interval);
    writer.advance_backup();
    return script.state.get_tick();
  };
  writer.request_backup();
  apply_checkpoint();
  Bytes snapshot;
  EXPECT_FALSE(writer.append_log_snapshot_part(snapshot));
  writer.record_verified_checkpoint(apply_checkpoint());
  EXPECT_FALSE(writer.take_backup());
  EXPECT_TRUE(writer.append_log_snapshot_part(snapshot));
  EXPECT_FALSE(writer.is_log_snapshot_verified());

  const Tick tick = apply_checkpoint();
  writer.record_verified_checkpoint(tick);
  EXPECT_EQ(writer.take_backup().value().tick, tick);
}

}  // namespace
}  // namespace twinrender
