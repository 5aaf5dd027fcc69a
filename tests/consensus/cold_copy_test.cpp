// Directories that remain when a cold copy is put back.
#include <gmock/gmock.h>

#include "consensus/seed_range.h"
#include "consensus/test_cluster.h"
#include "logic/lost_commit_detector.h"
#include "support/known_issue.h"

namespace twinrender {
namespace {

using testing::HasSubstr;

/// A cluster that continues after a cold copy. Its two histories differ, so the applied entries are not compared.
struct CopiedCluster : TestCluster {
  explicit CopiedCluster(const ClusterSettings& settings) : TestCluster(settings), copied_ids(get_node_ids()) {
    for (const NodeId id : copied_ids) {
      get_node(id).has_foreign_data = true;
    }
    run_for(1s);
    for (const NodeId id : copied_ids) {
      stop_node(id);
      copied_files[id] = get_node(id).disk.get_files();
    }
    restart_all_nodes();
    run_for(2s);
  }

  void add_node(NodeId id, bool is_voter) {
    get_node(id).settings.should_bootstrap = false;
    restart_with_foreign_files(id, {});
    ASSERT_TRUE(add_member(make_member(id, is_voter), 2s));
    for (const NodeId other_id : get_node_ids()) {
      get_node(other_id).settings.seed_members.push_back(make_member(id, is_voter));
    }
    run_for(1s);
  }

  /// Restarts all nodes, those of restored_ids on the cold copy.
  void restore_copy(const std::vector<NodeId>& restored_ids) {
    restart_all_nodes();
    for (const NodeId id : restored_ids) {
      restart_with_foreign_files(id, copied_files.at(id));
    }
  }

  std::size_t get_member_count(NodeId id) { return get_node(id).consensus->get_members().size(); }

  void expect_conflict() {
    run_for(3s);
    for (const NodeId id : copied_ids) {
      ASSERT_TRUE(get_node(id).consensus) << get_node(id).refusal;
      EXPECT_FALSE(is_caught_up(id));
      EXPECT_EQ(get_member_count(id), copied_ids.size());
    }
  }

  void expect_member_count(std::size_t expected_count) {
    run_for(3s);
    EXPECT_NE(get_leader_id(), 0) << describe_nodes();
    for (const NodeId id : copied_ids) {
      ASSERT_TRUE(is_caught_up(id)) << "id=" << id << " " << get_node(id).refusal;
      EXPECT_EQ(get_member_count(id), expected_count);
    }
  }

  std::vector<NodeId> copied_ids;
  std::map<NodeId, SimulatedDisk::Files> copied_files;
};

/// The number of voters in the copy, and whether nodes 8 and 9, which are added after it, are voters.
class LaterMembers : public testing::TestWithParam<std::tuple<NodeId, bool>> {
 protected:
  static void run_after_restore(const std::function<void(CopiedCluster&)>& check_cluster) {
    const auto [voter_count, are_voters] = GetParam();
    for (const std::uint64_t seed : get_seed_range(6)) {
      SCOPED_TRACE(testing::Message() << "seed=" << seed);
      // Without records, both histories begin with the same term.
      CopiedCluster cluster({.seed = seed, .voter_count = voter_count, .keeps_records = seed % 2 == 0});
      cluster.add_node(8, are_voters);
      cluster.add_node(9, are_voters);
      cluster.get_node(1).settings.accepts_data_loss = voter_count == 1;
      cluster.restore_copy(cluster.copied_ids);
      check_cluster(cluster);
    }
  }
};

TEST_P(LaterMembers, leave_the_restored_log_once_their_directories_are_emptied) {
  run_after_restore([](CopiedCluster& cluster) {
    cluster.expect_conflict();
    for (const NodeId id : {8, 9}) {
      cluster.restart_with_foreign_files(id, {});
    }
    cluster.expect_member_count(cluster.copied_ids.size());
  });
}

TEST_P(LaterMembers, supply_their_commits_once_the_voters_directories_are_emptied) {
  run_after_restore([](CopiedCluster& cluster) {
    cluster.expect_conflict();
    for (const NodeId id : cluster.copied_ids) {
      if (id != 2) {
        cluster.restart_with_foreign_files(id, {});
      }
    }
    cluster.expect_member_count(cluster.copied_ids.size() + 2);
  });
}

INSTANTIATE_TEST_SUITE_P(ColdCopy, LaterMembers, testing::Combine(testing::Values(1, 2, 3, 5), testing::Bool()));

TEST(ColdCopy, is_not_undone_by_a_later_member_at_any_start_time) {
  for (const std::uint64_t seed : get_seed_range(80)) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    CopiedCluster cluster({.seed = seed, .keeps_records = seed % 2 == 0});
    cluster.add_node(8, seed % 4 < 2);
    cluster.add_node(9, seed % 4 < 2);
    if (seed % 8 < 4) {
      cluster.restart_all_nodes();
      cluster.run_for(1s);
    }
    cluster.restore_copy({1, 2, 3});
    for (const NodeId id : {8, 9}) {
      cluster.pause_node(id, cluster.random() % (seed % 3 == 0 ? 10 : 400) * 1ms);
    }
    cluster.network.added_delays[{1, 3}] = cluster.random() % 2 * 100ms;
    cluster.run_for(3s);
    for (const NodeId id : {8, 9}) {
      cluster.restart_with_foreign_files(id, {});
    }
    cluster.expect_member_count(3);
  }
}

TEST(ColdCopy, majority_that_has_elected_no_leader_refuses_a_directory_from_before_the_restore) {
  CopiedCluster cluster({.keeps_records = true});
  const SimulatedDisk::Files abandoned_files = cluster.get_node(3).disk.get_files();
  cluster.restore_copy({1, 2, 3});
  cluster.run_for(60ms);
  cluster.network.blocked_links = {{1, 2}, {2, 1}};
  ASSERT_EQ(cluster.get_leader_id(), 0);
  cluster.restart_with_foreign_files(3, abandoned_files);
  cluster.run_for(2s);
  EXPECT_THAT(cluster.get_node(3).refusal, HasSubstr("a majority of the voters never had"));
}

/// See journal/bugs/restore/learner-undoes-a-cold-copy.md.
void expect_known_undone_restore(CopiedCluster& cluster, const std::vector<NodeId>& restored_ids) {
  const LogIndex abandoned_index = cluster.get_node(1).consensus->get_status().applied_index - 60;
  cluster.restore_copy(restored_ids);
  ASSERT_LT(cluster.get_node(1).consensus->get_status().last_index + 10, abandoned_index);
  cluster.submits_entries = false;
  cluster.run_for(2s);
  const LogIndex last_index = cluster.get_node(1).consensus->get_status().last_index;
  EXPECT_KNOWN_FAILURE(EXPECT_LT(last_index, abandoned_index));
}

/// Like a disk image, SimulatedDisk reveals no copy.
TEST(ColdCopyKnownIssue, removed_voter_does_not_undo_the_restore_of_disk_images) {
  CopiedCluster cluster({.keeps_records = true});
  cluster.stop_node(3);
  ASSERT_TRUE(cluster.remove_member(3, 2s));
  expect_known_undone_restore(cluster, {1, 2});
}

TEST(ColdCopyKnownIssue, removed_learner_does_not_undo_the_restore_of_a_sole_voter) {
  CopiedCluster cluster({.voter_count = 1, .learner_count = 1});
  ASSERT_TRUE(cluster.remove_member(2, 2s));
  cluster.get_node(1).settings.accepts_data_loss = true;
  expect_known_undone_restore(cluster, {1});
}

TEST(AcceptedDataLoss, covers_no_commit_after_the_start) {
  TestCluster cluster({.voter_count = 1});
  cluster.run_for(1s);
  TestCluster::Node& node = cluster.get_node(1);
  node.settings.accepts_data_loss = true;
  LostCommitDetector detector(node.settings);
  const auto admits_edge_beyond = [&](TaggedPosition entry) {
    FeedRequest request;
    request.seen_cluster_id = node.consensus->get_status().cluster_id;
    request.seen_position = {{entry.position.term, entry.position.index + 1000}, entry.term_tag};
    return detector.admit_request(cluster.get_time(), 1, request, *node.consensus);
  };
  const TaggedPosition earlier_entry = node.consensus->get_applied_entry();
  cluster.start_node(1);
  ASSERT_TRUE(cluster.wait_for_progress({1}, 2s));
  const TaggedPosition current_entry = node.consensus->get_applied_entry();
  EXPECT_TRUE(admits_edge_beyond(earlier_entry));
  EXPECT_TRUE(admits_edge_beyond({current_entry.position, current_entry.term_tag + 1}));
  EXPECT_FALSE(admits_edge_beyond(current_entry));
}

}  // namespace
}  // namespace twinrender
