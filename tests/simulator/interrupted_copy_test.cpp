// A voter that returns with an old disk, and whose copy of the missing commits is interrupted.
#include "simulator/voter_faults.h"

namespace twinrender {
namespace {

class InterruptedCopy : public testing::TestWithParam<std::size_t> {
 protected:
  /// Afterwards the lagging voter lacks the latest commits and reaches none of their holders. The reverted voter is
  /// stopped, on a disk that ends before the leader's snapshot.
  void revert_voter() {
    cluster.advance_time(1s);
    const SimulatedDisk::Files files = reverted.get_disk().get_files();
    cluster.advance_time(6s);
    ASSERT_TRUE(wait_for_new_snapshot(leader));
    lagging.isolate();
    cluster.advance_time(2s);
    reverted.replace_disk(files);
    for (const SimulatedLogicNode* holder : holders) {
      cluster.get_context().network.block(holder->get_endpoint(), lagging.get_endpoint());
      cluster.get_context().network.block(lagging.get_endpoint(), holder->get_endpoint());
    }
    lagging.reconnect();
    ASSERT_LT(lagging.get_status().last_index, leader.get_status().applied_index);
  }

  bool wait_for_new_snapshot(SimulatedLogicNode& node) {
    const auto read_snapshot = [&disk = node.get_disk()] {
      return disk.get_files().contains("snapshot") ? disk.read_file("snapshot") : Bytes{};
    };
    const Bytes previous_snapshot = read_snapshot();
    return cluster.run_until([&] { return read_snapshot() != previous_snapshot; }, 10s);
  }

  void start_and_interrupt_copy() {
    // The latency lets the test isolate the holders between the snapshot and the entries.
    cluster.get_context().network.set_conditions({.jitter = 20ms});
    reverted.start();
    ASSERT_TRUE(wait_for_new_snapshot(reverted));
    std::ranges::for_each(holders, &SimulatedLogicNode::isolate);
    cluster.get_context().network.set_conditions({});
    ASSERT_LT(reverted.get_status().last_index, leader.get_status().applied_index);
  }

  void restart_voter() {
    cluster.advance_time(500ms);
    reverted.crash();
    reverted.start();
  }

  void check_voter_awaits_holders() {
    const auto is_leader = [](SimulatedLogicNode& node) { return node.get_status().leader_id == node.get_id(); };
    EXPECT_FALSE(cluster.run_until([&] { return is_leader(reverted) || is_leader(lagging); }, 10s));
    EXPECT_FALSE(reverted.get_status().is_caught_up);
    std::ranges::for_each(holders, &SimulatedLogicNode::reconnect);
    EXPECT_TRUE(cluster.run_until([&] { return reverted.get_status().is_caught_up; }, 4s));
  }

  SimulatedCluster cluster{
      create_handover_scenario(GetParam(), 60), get_tiny_game(), {.snapshot_interval_entry_count = 150}};
  std::vector<SimulatedLogicNode*> voters = list_nodes_from_leader(cluster);
  std::span<SimulatedLogicNode*> holders = std::span(voters).first(GetParam() - 2);
  SimulatedLogicNode& leader = *voters.front();
  SimulatedLogicNode& lagging = *voters[GetParam() - 2];
  SimulatedLogicNode& reverted = *voters.back();
};

TEST_P(InterruptedCopy, voter_awaits_the_holders_if_nothing_was_copied) {
  revert_voter();
  std::ranges::for_each(holders, &SimulatedLogicNode::isolate);
  reverted.start();
  restart_voter();
  check_voter_awaits_holders();
}

TEST_P(InterruptedCopy, running_voter_awaits_the_holders_after_a_partial_copy) {
  revert_voter();
  start_and_interrupt_copy();
  check_voter_awaits_holders();
}

TEST_P(InterruptedCopy, restarted_voter_awaits_the_holders_after_a_partial_copy) {
  revert_voter();
  start_and_interrupt_copy();
  restart_voter();
  check_voter_awaits_holders();
}

INSTANTIATE_TEST_SUITE_P(Simulation, InterruptedCopy, testing::Values(3, 4), testing::PrintToStringParamName());

}  // namespace
}  // namespace twinrender
