#include <gtest/gtest.h>

#include "consensus/recover_nodes.h"

namespace twinrender {
namespace {

TEST(DiskLoss, of_a_quorum_stops_the_cluster_until_a_recovery_that_announces_the_loss) {
  TestCluster cluster({});
  cluster.run_for(1s);
  cluster.stop_node(3);
  cluster.run_for(10s);
  cluster.stop_node(1);
  cluster.stop_node(2);
  for (const NodeId id : {1, 2, 3}) {
    // The cluster's own checks would end the test at the loss.
    cluster.restart_with_foreign_files(id, id == 3 ? cluster.get_node(id).disk.get_files() : SimulatedDisk::Files{});
    cluster.get_node(id).history_size_at_start = 0;
  }
  EXPECT_FALSE(cluster.run_until([&] { return cluster.get_leader_id() != 0; }, 10s));
  EXPECT_TRUE(cluster.get_node(3).consensus->get_diagnostics(cluster.get_time()).needs_recovery);

  EXPECT_EQ(recover_nodes(cluster, {{1, 2, 3}}).value().loss_reasons.size(), 1);
  for (const NodeId id : {1, 2, 3}) {
    cluster.start_node(id);
    cluster.get_node(id).history_size_at_start = 0;
  }
  EXPECT_TRUE(cluster.run_until([&] { return cluster.get_leader_id() != 0; }, 3s));
}

TEST(DiskLoss, of_one_of_three_voters_is_repaired_although_the_source_of_its_copy_dies) {
  TestCluster cluster({.snapshot_size = 2'000'000});
  cluster.run_for(5s);
  const NodeId leader_id = cluster.get_leader_id();
  const NodeId empty_id = leader_id % 3 + 1;
  const NodeId other_id = empty_id % 3 + 1;
  cluster.get_node(empty_id).ingress.time_per_byte = 200ns;
  cluster.network.added_delays[{leader_id, other_id}] = 20ms;
  cluster.restart_with_files(empty_id, {});
  cluster.run_for(250ms);
  const Consensus& consensus = *cluster.get_node(empty_id).consensus;
  ASSERT_EQ(consensus.get_diagnostics(cluster.get_time()).gate_passage, GatePassage::all_voters);
  ASSERT_FALSE(cluster.is_caught_up(empty_id));
  cluster.stop_node(leader_id);
  EXPECT_TRUE(cluster.wait_for_progress({empty_id, other_id}, 5s)) << cluster.describe_nodes();
}

/// Nodes 1 to 3 commit without node 4. Node 1 then loses its disk, and all stop once it has stored only the snapshot.
class InterruptedCopy : public testing::Test {
 protected:
  InterruptedCopy() {
    cluster.run_for(1s);
    cluster.stop_node(4);
    cluster.run_for(6s);
    cluster.stop_node(1);
    cluster.network.time_per_byte = 100ns;
    cluster.restart_with_files(1, {});
    EXPECT_TRUE(
        cluster.run_until([&] { return cluster.get_node(1).disk.get_files().contains(snapshot_file_name); }, 3s));
    EXPECT_FALSE(cluster.is_caught_up(1));
    for (const NodeId id : {1, 2, 3}) {
      cluster.stop_node(id);
    }
    cluster.network = {};
  }

  TestCluster cluster{{.voter_count = 4, .snapshot_interval_entry_count = 150, .entry_size = 10'000}};
};

TEST_F(InterruptedCopy, is_not_intact_in_a_recovery) {
  EXPECT_EQ(recover_nodes(cluster, {{1, 4}}).value().loss_reasons.size(), 1);
}

TEST_F(InterruptedCopy, counts_as_empty_in_the_gate) {
  cluster.restart_with_files(2, {});
  cluster.restart_with_files(3, {});
  cluster.start_node(1);
  cluster.start_node(4);
  cluster.run_for(3s);
  EXPECT_TRUE(cluster.get_node(4).consensus->get_diagnostics(cluster.get_time()).needs_recovery);
}

TEST_F(InterruptedCopy, is_intact_once_it_has_finished) {
  cluster.restart_all_nodes();
  ASSERT_TRUE(cluster.wait_for_progress({1, 2, 3, 4}, 3s));
  EXPECT_TRUE(recover_nodes(cluster, {{1, 4}}).value().loss_reasons.empty());
}

}  // namespace
}  // namespace twinrender
