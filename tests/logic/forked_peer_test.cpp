#include <gtest/gtest.h>

#include "support/feed_cluster.h"

namespace twinrender {
namespace {

TEST(ForkedPeer, makes_no_healthy_node_lag) {
  FeedCluster cluster;
  const auto restart_nodes = [&](const std::vector<SimulatedDisk::Files>& disks) {
    for (std::size_t index = 0; index < FeedCluster::node_count; ++index) {
      cluster.kill_node(index);
    }
    for (std::size_t index = 0; index < FeedCluster::node_count; ++index) {
      cluster.nodes[index]->disk.restore_files(disks[index]);
      cluster.start_node(index);
      // The edge would advance the restored clock past the abandoned ticks.
      cluster.nodes[index]->uplink.is_blocked = true;
    }
  };
  std::vector<SimulatedDisk::Files> cold_copy;
  cold_copy.reserve(FeedCluster::node_count);
  for (const auto& node : cluster.nodes) {
    cold_copy.push_back(node->disk.get_files());
  }
  cluster.run_for(10s);
  const SimulatedDisk::Files abandoned_files = cluster.nodes[0]->disk.get_files();
  restart_nodes(cold_copy);
  cluster.run_for(2s);
  cluster.move_leader_from_first_node();
  cluster.kill_node(0);
  cluster.nodes[0]->disk.restore_files(abandoned_files);
  cluster.start_node(0);
  for (int step = 0; step < 8; ++step) {
    cluster.run_for(50ms);
    for (const std::size_t index : {1, 2}) {
      EXPECT_LT(cluster.nodes[index]->logic->get_replica_status().lag_tick_count, 10);
    }
  }
}

TEST(InactiveVoter, of_three_is_admitted_by_the_last_voter_and_by_no_edge) {
  FeedCluster cluster;
  cluster.kill_node(2);
  cluster.run_for(1s);
  FeedCluster::Node& node = *cluster.nodes[0];
  node.is_paused = true;
  cluster.run_for(3s);
  node.is_paused = false;
  cluster.run_for(10s);
  EXPECT_FALSE(node.logic->get_consensus().get_status().is_caught_up);
  cluster.start_node(2);
  cluster.run_for(1s);
  EXPECT_TRUE(node.logic->get_consensus().get_status().is_caught_up);
}

}  // namespace
}  // namespace twinrender
