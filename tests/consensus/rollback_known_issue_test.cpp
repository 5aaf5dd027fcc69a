// Rollbacks beyond the guarantee of docs/storage.md. No edge reports the lost commits.
#include "consensus/test_cluster.h"
#include "support/known_issue.h"

namespace twinrender {
namespace {

/// The cluster's own checks would end the test at the loss.
void disable_history_checks(TestCluster& cluster) {
  for (const NodeId id : cluster.get_node_ids()) {
    cluster.get_node(id).has_foreign_data = true;
    cluster.get_node(id).history_size_at_start = 0;
  }
}

TEST(RollbackKnownIssue, young_memory_snapshot_of_one_of_three_voters_awaits_the_other_holder) {
  TestCluster cluster({.records_calls = true});
  cluster.run_for(2s);
  const MemorySnapshot snapshot = cluster.take_memory_snapshot(1);
  const std::size_t earlier_size = cluster.get_history_size();
  cluster.connect_only({1, 2});
  cluster.run_for(1s);
  ASSERT_GT(cluster.get_history_size(), earlier_size);
  cluster.connect_only({1, 3});
  cluster.restore_memory_snapshot(snapshot);
  disable_history_checks(cluster);
  cluster.run_for(3s);
  EXPECT_KNOWN_FAILURE(EXPECT_EQ(cluster.get_leader_id(), 0));
}

/// The image has the original's state and inputs, so it acts alike.
TEST(RollbackKnownIssue, sole_voter_refuses_an_old_image_without_a_record_or_a_witness) {
  TestCluster cluster({.voter_count = 1});
  cluster.run_for(2s);
  const SimulatedDisk::Files old_files = cluster.get_node(1).disk.get_files();
  cluster.run_for(5s);
  cluster.restart_with_files(1, old_files);
  disable_history_checks(cluster);
  cluster.run_for(1s);
  EXPECT_KNOWN_FAILURE(EXPECT_EQ(cluster.get_leader_id(), 0));
}

}  // namespace
}  // namespace twinrender
