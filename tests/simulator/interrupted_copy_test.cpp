// A voter that returns to an old memory snapshot, and whose copy of the missing commits is interrupted.
#include "support/known_issue.h"
#include "support/simulated_street.h"

namespace twinrender {
namespace {

/// Only the holder and the edge have the latest commits, and the lagging voter reaches neither. The reverted voter is
/// stopped, on a disk and a record in which the edge holds a lease. That lease has expired in the holder's Raft
/// snapshot and in the lagging voter's log.
class InterruptedCopy : public testing::Test {
 protected:
  void SetUp() override {
    cluster.advance_time(1s);
    ASSERT_EQ(cluster.find_leader(), &holder);
    const MachineImage image = reverted.save_machine();
    edge.pause();
    // The next compaction then removes the entries that follow the image.
    cluster.advance_time(6s);
    ASSERT_TRUE(wait_for_new_snapshot(holder));
    lagging.isolate();
    edge.resume();
    cluster.advance_time(2s);
    edge.isolate();
    reverted.replace_disk(image.files, DiskContents::unproven);
    reverted.restore_record(image.record);
    ServerNetwork& network = cluster.get_context().network;
    network.block(holder.get_endpoint(), lagging.get_endpoint());
    network.block(lagging.get_endpoint(), holder.get_endpoint());
    lagging.reconnect();
    ASSERT_LT(lagging.get_status().last_index, holder.get_status().applied_index);
  }

  bool wait_for_new_snapshot(SimulatedLogicNode& node) {
    const auto read_snapshot = [&disk = node.get_disk()] {
      return disk.get_files().contains("snapshot") ? disk.read_file("snapshot") : Bytes{};
    };
    const Bytes previous_snapshot = read_snapshot();
    return cluster.run_until([&] { return read_snapshot() != previous_snapshot; }, 10s);
  }

  bool wait_for_election_without_holder() {
    const auto is_leader = [](SimulatedLogicNode& node) { return node.get_status().leader_id == node.get_id(); };
    return cluster.run_until([&] { return is_leader(reverted) || is_leader(lagging); }, 10s);
  }

  SimulatedCluster cluster{create_street(1, 60), get_tiny_game(), {.snapshot_interval_entry_count = 150}};
  SimulatedEdge& edge = *cluster.get_sites()[0];
  SimulatedLogicNode& holder = *cluster.find_leader();
  SimulatedLogicNode& lagging = *cluster.get_logic_nodes()[holder.get_id() % 3];
  SimulatedLogicNode& reverted = *cluster.get_logic_nodes()[lagging.get_id() % 3];
};

using InterruptedCopyKnownIssue = InterruptedCopy;

TEST_F(InterruptedCopy, reverted_voter_awaits_its_lease_holder_if_nothing_was_copied) {
  holder.isolate();
  reverted.start();
  cluster.advance_time(500ms);
  reverted.crash();
  reverted.start();
  EXPECT_FALSE(wait_for_election_without_holder());
}

TEST_F(InterruptedCopyKnownIssue, reverted_voter_awaits_its_lease_holder_after_a_partial_copy) {
  // The latency lets the test isolate the holder between its Raft snapshot and its entries.
  cluster.get_context().network.set_conditions({.jitter = 20ms});
  reverted.start();
  ASSERT_TRUE(wait_for_new_snapshot(reverted));
  holder.isolate();
  cluster.get_context().network.set_conditions({});
  cluster.advance_time(500ms);
  reverted.crash();
  reverted.start();
  ASSERT_LT(reverted.get_status().last_index, holder.get_status().applied_index);
  EXPECT_KNOWN_FAILURE(EXPECT_FALSE(wait_for_election_without_holder()));
}

}  // namespace
}  // namespace twinrender
