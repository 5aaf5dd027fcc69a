// The rejoin gate and `recover` beside commits of a later membership, or of an earlier release.
#include <gmock/gmock.h>

#include "consensus/legacy_directory.h"
#include "consensus/recover_nodes.h"
#include "logic/consensus/membership.h"

namespace twinrender {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

/// ids starts with the leader, and ends with the learners.
struct ChangingCluster : TestCluster {
  explicit ChangingCluster(NodeId voter_count, NodeId learner_count = 0)
      : TestCluster({.voter_count = voter_count, .learner_count = learner_count, .records_calls = true}) {
    run_for(1s);
    ids = get_node_ids();
    std::rotate(ids.begin(), std::ranges::find(ids, get_leader_id()), ids.begin() + static_cast<int>(voter_count));
  }

  Consensus& get_first_leader() { return *get_node(ids.front()).consensus; }

  void stop_all_nodes() {
    std::ranges::for_each(ids, [this](NodeId id) { stop_node(id); });
  }

  /// Removes ids[1] just after ids[2] has died, if there is one. The remaining voters then commit for a second.
  void remove_voter_beside_crash() {
    if (ids.size() > 2) {
      stop_node(ids[2]);
    }
    ASSERT_TRUE(remove_member(ids[1], 1s));
    stop_node(ids[1]);
    ASSERT_TRUE(wait_for_progress({ids[0]}, 1s));
    run_for(1s);
  }

  std::vector<NodeId> ids;
};

TEST(RemovalBesideCrash, survives_an_old_or_empty_disk_and_the_return_of_the_removed_voter) {
  for (const bool is_empty : {false, true}) {
    ChangingCluster cluster(4);
    const std::vector<NodeId>& ids = cluster.ids;
    const SimulatedDisk::Files old_files = cluster.get_node(ids[3]).disk.get_files();
    cluster.remove_voter_beside_crash();
    cluster.stop_all_nodes();
    cluster.restart_with_files(ids[3], is_empty ? SimulatedDisk::Files{} : old_files);
    cluster.start_node(ids[1]);
    cluster.start_node(ids[2]);
    cluster.run_for(3s);
    EXPECT_EQ(cluster.get_leader_id(), 0);
    cluster.start_node(ids[0]);
    EXPECT_TRUE(cluster.wait_for_progress({ids[0], ids[2], ids[3]}, 1s));
  }
}

TEST(RemovalBesideCrash, is_known_to_a_recovery_from_the_removed_and_the_dead_voter) {
  for (const NodeId voter_count : {2, 4, 5}) {
    ChangingCluster cluster(voter_count);
    cluster.remove_voter_beside_crash();
    cluster.stop_all_nodes();
    const std::vector survivor_ids(cluster.ids.begin() + 1, cluster.ids.begin() + (voter_count == 2 ? 2 : 3));
    EXPECT_THAT(recover_nodes(cluster, {survivor_ids}).value().loss_reasons,
                ElementsAre(HasSubstr("may have committed more")));
  }
}

TEST(RemovalBesideCrash, completes_with_the_vote_of_a_removed_voter_that_has_stored_it) {
  ChangingCluster cluster(4);
  const std::vector<NodeId>& ids = cluster.ids;
  cluster.stop_node(ids[2]);
  cluster.network.blocked_links = {{ids[1], ids[0]}};
  ASSERT_EQ(cluster.get_first_leader().remove_member(cluster.get_time(), ids[1]), std::nullopt);
  const LogIndex removal_index = cluster.get_first_leader().get_status().last_index;
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_leader_id() == 0; }, 1s));
  ASSERT_GE(cluster.get_node(ids[1]).consensus->get_status().last_index, removal_index);
  ASSERT_EQ(cluster.get_first_leader().get_members().size(), 4);
  cluster.network = {};
  ASSERT_TRUE(cluster.wait_for_progress({ids[0], ids[3]}, 1s));
  EXPECT_EQ(cluster.get_first_leader().get_members().size(), 3);
}

TEST(RemovalBesideCrash, reaches_a_removed_voter_that_lacks_compacted_entries) {
  ChangingCluster cluster(4);
  const std::vector<NodeId>& ids = cluster.ids;
  cluster.stop_node(ids[1]);
  cluster.run_for(10s);
  cluster.stop_node(ids[2]);
  ASSERT_EQ(cluster.get_first_leader().remove_member(cluster.get_time(), ids[1]), std::nullopt);
  cluster.run_for(1s);
  cluster.start_node(ids[1]);
  ASSERT_TRUE(cluster.wait_for_progress({ids[0], ids[3]}, 2s)) << cluster.describe_nodes();
  EXPECT_EQ(cluster.get_first_leader().get_members().size(), 3);
}

TEST(PromotionBesideCrash, survives_two_old_disks_of_five_voters) {
  ChangingCluster cluster(4, 1);
  const std::vector<NodeId>& ids = cluster.ids;
  const std::array old_files{cluster.get_node(ids[1]).disk.get_files(), cluster.get_node(ids[2]).disk.get_files()};
  cluster.stop_node(ids[3]);
  ASSERT_TRUE(cluster.add_member(TestCluster::make_member(5, true), 1s));
  cluster.run_for(1s);
  cluster.stop_all_nodes();
  cluster.restart_with_files(ids[1], old_files[0]);
  cluster.restart_with_files(ids[2], old_files[1]);
  cluster.start_node(ids[3]);
  cluster.run_for(3s);
  EXPECT_EQ(cluster.get_leader_id(), 0);
  cluster.start_node(ids[0]);
  EXPECT_TRUE(cluster.wait_for_progress({1, 2, 3, 4}, 3s));
}

TEST(GrowthFromThreeVoters, completes_only_once_no_memory_snapshot_finds_a_quorum_of_the_three) {
  ChangingCluster cluster(3, 2);
  const std::vector<NodeId>& ids = cluster.ids;
  const MemorySnapshot snapshot = cluster.take_memory_snapshot(ids[0]);
  cluster.get_node(ids[2]).disk.set_blocked(true);
  ASSERT_TRUE(cluster.add_member(TestCluster::make_member(4, true), 1s));
  EXPECT_FALSE(cluster.add_member(TestCluster::make_member(5, true), 500ms));
  EXPECT_EQ(cluster.get_first_leader().get_status().outdated_voter_id, ids[2]);
  cluster.get_node(ids[2]).disk.set_blocked(false);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_first_leader().get_status().outdated_voter_id == 0; }, 1s));

  cluster.connect_only({ids[0], ids[1], 4});
  cluster.run_for(100ms);
  cluster.restore_memory_snapshot(snapshot, 200ms);
  cluster.connect_only({ids[0], ids[2]});
  cluster.run_for(2s);
  cluster.network = {};
  EXPECT_TRUE(cluster.wait_for_progress({1, 2, 3, 4}, 2s));
}

/// The first holder_count voters have committed 80 entries with release 0.5.2, and the others hold 20. No node runs.
struct LegacyCluster : TestCluster {
  LegacyCluster(NodeId voter_count, NodeId holder_count) : TestCluster({.voter_count = voter_count}) {
    assume_history(80);
    const Membership members = get_node(1).settings.seed_members;
    // Without a majority, the holders have removed the last voter.
    const Membership later_members(members.begin(), members.end() - (2 * holder_count > voter_count ? 0 : 1));
    for (const NodeId id : get_node_ids()) {
      stop_node(id);
      get_node(id).disk.restore_files(
          encode_legacy_directory(id, members, 20, later_members, id <= holder_count ? 60 : 0));
    }
  }
};

TEST(LegacyLog, awaits_the_last_holder_beside_two_empty_disks) {
  for (const NodeId voter_count : {5, 6}) {
    LegacyCluster cluster(voter_count, 3);
    for (NodeId id = 2; id <= voter_count; ++id) {
      cluster.restart_with_files(id, id <= 3 ? SimulatedDisk::Files{} : cluster.get_node(id).disk.get_files());
    }
    cluster.run_for(3s);
    EXPECT_THAT(cluster.get_node(4).consensus->get_awaited_voter_ids(), ElementsAre(1));
    cluster.start_node(1);
    EXPECT_TRUE(cluster.wait_for_progress({1, 2, 3, 4, 5}, 2s));
  }
}

TEST(LegacyLog, awaits_a_recovery_if_a_majority_is_empty) {
  LegacyCluster cluster(5, 3);
  for (const NodeId id : cluster.get_node_ids()) {
    cluster.restart_with_files(id, id <= 3 ? SimulatedDisk::Files{} : cluster.get_node(id).disk.get_files());
  }
  cluster.run_for(3s);
  EXPECT_TRUE(cluster.get_node(4).consensus->get_diagnostics(cluster.get_time()).needs_recovery);
}

TEST(LegacyLog, is_recovered_without_loss_only_from_a_majority) {
  for (const NodeId voter_count : {2, 3, 4, 5, 6, 7}) {
    const NodeId holder_count = (voter_count + 1) / 2;
    for (const bool includes_holder : {false, true}) {
      SCOPED_TRACE(testing::Message() << "voter_count=" << voter_count << " includes_holder=" << includes_holder);
      LegacyCluster cluster(voter_count, holder_count);
      std::vector<NodeId> ids = cluster.get_node_ids();
      ids.erase(ids.begin(), ids.begin() + static_cast<int>(holder_count) - (includes_holder ? 1 : 0));
      const LogSelection selection = recover_nodes(cluster, {ids}).value();
      ASSERT_EQ(selection.loss_reasons.empty(), includes_holder);
      if (includes_holder) {
        std::ranges::for_each(ids, [&](NodeId id) { cluster.start_node(id); });
        EXPECT_TRUE(cluster.wait_for_progress(ids, 2s));
      }
    }
  }
}

}  // namespace
}  // namespace twinrender
