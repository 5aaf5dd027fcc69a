// A voter that returns to an old memory snapshot, and whose copy of the missing commits is interrupted.
#include "simulator/site_removal.h"
#include "support/simulated_street.h"

namespace twinrender {
namespace {

class InterruptedCopy : public testing::Test {
 protected:
  /// Afterwards only the holder and the edge have the latest commits, and the lagging voter reaches neither. The
  /// reverted voter is stopped, on a disk and a record in which the edge holds a lease. That lease has expired in the
  /// holder's Raft snapshot and in the lagging voter's log.
  void revert_voter(bool removes_site = false) {
    cluster.advance_time(1s);
    ASSERT_EQ(cluster.find_leader(), &holder);
    const MachineImage image = reverted.save_machine();
    edge.pause();
    if (removes_site) {
      remove_site(cluster, edge);
    }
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

  void start_and_interrupt_copy() {
    // The latency lets the test isolate the holder between its Raft snapshot and its entries.
    cluster.get_context().network.set_conditions({.jitter = 20ms});
    reverted.start();
    ASSERT_TRUE(wait_for_new_snapshot(reverted));
    holder.isolate();
    cluster.get_context().network.set_conditions({});
    ASSERT_FALSE(reverted.get_status().is_caught_up);
  }

  void stop_voter_until_compaction() {
    cluster.advance_time(1s);
    reverted.crash();
    cluster.advance_time(6s);
    ASSERT_TRUE(wait_for_new_snapshot(holder));
  }

  void restart_voter() {
    reverted.crash();
    reverted.start();
  }

  void check_restart_after_partial_copy() {
    start_and_interrupt_copy();
    cluster.advance_time(500ms);
    restart_voter();
    ASSERT_LT(reverted.get_status().last_index, holder.get_status().applied_index);
    EXPECT_FALSE(wait_for_election_without_holder());
    holder.reconnect();
    EXPECT_TRUE(wait_until_caught_up(4s));
  }

  bool wait_until_caught_up(Duration timeout) {
    return cluster.run_until([&] { return reverted.get_status().is_caught_up; }, timeout);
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

TEST_F(InterruptedCopy, reverted_voter_awaits_its_lease_holder_if_nothing_was_copied) {
  revert_voter();
  holder.isolate();
  reverted.start();
  cluster.advance_time(500ms);
  restart_voter();
  EXPECT_FALSE(wait_for_election_without_holder());
}

TEST_F(InterruptedCopy, reverted_voter_awaits_its_lease_holder_after_a_partial_copy) {
  revert_voter();
  check_restart_after_partial_copy();
}

TEST_F(InterruptedCopy, restarted_voter_does_not_rely_on_a_copied_state_that_omits_its_lease_holder) {
  revert_voter(true);
  check_restart_after_partial_copy();
}

TEST_F(InterruptedCopy, running_voter_awaits_a_lease_holder_that_the_copied_state_omits) {
  revert_voter(true);
  start_and_interrupt_copy();
  EXPECT_FALSE(wait_until_caught_up(10s));
}

TEST_F(InterruptedCopy, inactive_voter_resumes_without_the_leader_if_the_edge_reports) {
  stop_voter_until_compaction();
  start_and_interrupt_copy();
  EXPECT_TRUE(wait_for_election_without_holder());
}

TEST_F(InterruptedCopy, restart_keeps_the_disk_intact_if_the_copied_state_omits_no_lease_holder) {
  stop_voter_until_compaction();
  start_and_interrupt_copy();
  restart_voter();
  EXPECT_TRUE(wait_for_election_without_holder());
}

}  // namespace
}  // namespace twinrender
