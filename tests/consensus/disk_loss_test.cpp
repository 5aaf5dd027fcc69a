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

}  // namespace
}  // namespace twinrender
