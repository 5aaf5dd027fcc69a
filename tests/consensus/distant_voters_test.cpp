#include <gtest/gtest.h>

#include "consensus/test_cluster.h"

namespace twinrender {
namespace {

class DistantVoters : public testing::TestWithParam<NodeId> {
 protected:
  static constexpr Duration one_way_delay = 35ms;

  DistantVoters() {
    cluster.network.delay_min = cluster.network.delay_max = one_way_delay;
    cluster.run_for(5s);
    leader_id = cluster.get_leader_id();
    follower_id = leader_id % GetParam() + 1;
  }

  ConsensusStatus get_status(NodeId id) { return cluster.get_node(id).consensus->get_status(); }

  void expect_no_commit_of_new_entries() {
    const std::uint64_t last_index = get_status(leader_id).last_index;
    cluster.run_for(150ms);
    ASSERT_GT(get_status(follower_id).last_index, last_index + 4);
    EXPECT_LE(get_status(follower_id).applied_index, last_index);
  }

  /// Leaves one usable disk less than a majority needs. The disk of usable_id is among them.
  void block_disks(NodeId blocked_id, NodeId usable_id) {
    std::vector<NodeId> other_ids = cluster.get_node_ids();
    std::erase_if(other_ids, [&](NodeId id) { return id == blocked_id || id == usable_id; });
    other_ids.resize(GetParam() / 2);
    other_ids.push_back(blocked_id);
    for (const NodeId id : other_ids) {
      cluster.get_node(id).disk.set_blocked(true);
    }
  }

  TestCluster cluster{{.voter_count = GetParam(), .snapshot_interval_entry_count = 1800}};
  NodeId leader_id;
  NodeId follower_id;
};

TEST_P(DistantVoters, follower_applies_before_a_commit_notice_can_arrive) {
  for (int round = 0; round < 20; ++round) {
    const std::uint64_t index = get_status(leader_id).last_index + 1;
    ASSERT_TRUE(cluster.run_until([&] { return get_status(leader_id).last_index == index; }, 20ms));
    ASSERT_TRUE(
        cluster.run_until([&] { return get_status(follower_id).applied_index >= index; }, 2 * one_way_delay + 10ms));
  }
}

TEST_P(DistantVoters, follower_does_not_count_its_own_blocked_disk) {
  block_disks(follower_id, leader_id);
  expect_no_commit_of_new_entries();
}

TEST_P(DistantVoters, follower_does_not_count_the_blocked_disk_of_the_leader) {
  block_disks(leader_id, follower_id);
  expect_no_commit_of_new_entries();
}

// Such a leader may have returned to a memory snapshot, and discards these entries if it learns that.
TEST_P(DistantVoters, follower_commits_nothing_from_a_leader_that_receives_no_messages) {
  for (const NodeId id : cluster.get_node_ids()) {
    cluster.network.blocked_links.insert({id, leader_id});
  }
  cluster.run_for(one_way_delay);
  expect_no_commit_of_new_entries();
}

INSTANTIATE_TEST_SUITE_P(VoterCount, DistantVoters, testing::Values(3, 5), testing::PrintToStringParamName());

}  // namespace
}  // namespace twinrender
