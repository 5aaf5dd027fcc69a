// See the README's known issues.
#include "consensus/test_cluster.h"
#include "support/known_issue.h"

namespace twinrender {
namespace {

TEST(DiskLossKnownIssue, commits_survive_the_loss_of_most_voters_disks) {
  TestCluster cluster({});
  cluster.run_for(1s);
  cluster.stop_node(3);
  cluster.run_for(10s);
  const std::uint64_t committed_count = cluster.get_node(1).applied_count;
  cluster.stop_node(1);
  cluster.stop_node(2);
  for (const NodeId id : {1, 2, 3}) {
    // The cluster's own checks would end the test at the loss.
    cluster.restart_with_foreign_files(id, id == 3 ? cluster.get_node(id).disk.get_files() : SimulatedDisk::Files{});
    cluster.get_node(id).history_size_at_start = 0;
  }
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_leader_id() != 0; }, 3s));
  EXPECT_KNOWN_FAILURE(EXPECT_GE(cluster.get_node(cluster.get_leader_id()).applied_count, committed_count));
}

}  // namespace
}  // namespace twinrender
