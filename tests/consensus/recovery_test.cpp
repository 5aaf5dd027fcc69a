#include <gmock/gmock.h>

#include "consensus/test_cluster.h"
#include "logic/consensus/storage_format.h"
#include "protocol/errors.h"

namespace twinrender {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

/// Three voters that have applied some entries.
class Rejoin : public testing::Test {
 protected:
  explicit Rejoin(const ClusterSettings& settings = {}) : cluster(settings) {
    cluster.run_for(1s);
    leader_id = cluster.get_leader_id();
    follower_id = leader_id % 3 + 1;
    other_id = follower_id % 3 + 1;
  }

  /// Commits entries on the leader and the follower alone, then kills the leader and rolls the follower back.
  void lose_follower_acknowledgements() {
    cluster.isolate_node(other_id);
    const SimulatedDisk::Files old_files = cluster.get_node(follower_id).disk.get_files();
    cluster.run_for(500ms);
    cluster.stop_node(leader_id);
    cluster.network = {};
    cluster.restart_with_files(follower_id, old_files);
  }

  TestCluster cluster;
  NodeId leader_id;
  NodeId follower_id;
  NodeId other_id;
};

TEST_F(Rejoin, old_disk_waits_for_the_voter_that_holds_the_entries) {
  lose_follower_acknowledgements();
  cluster.run_for(3s);
  EXPECT_EQ(cluster.get_leader_id(), 0);
  EXPECT_FALSE(cluster.is_caught_up(follower_id));
  EXPECT_THAT(cluster.get_node(follower_id).consensus->get_awaited_voter_ids(), ElementsAre(leader_id));
  cluster.start_node(leader_id);
  EXPECT_TRUE(cluster.wait_for_progress({1, 2, 3}, 1s));
}

TEST(RejoinOfFive, every_voter_restarts_in_turn_while_one_is_dead) {
  TestCluster cluster({.voter_count = 5});
  cluster.run_for(1s);
  cluster.stop_node(1);
  for (const NodeId id : {2, 3, 4, 5}) {
    cluster.restart_with_files(id, {});
    ASSERT_TRUE(cluster.wait_for_progress({2, 3, 4, 5}, 1s)) << "id=" << id;
  }
}

TEST(RejoinOfSix, replies_of_a_quorum_do_not_suffice_without_a_new_commit) {
  TestCluster cluster({.voter_count = 6});
  cluster.run_for(1s);
  cluster.stop_node(1);
  cluster.stop_node(2);
  cluster.start_node(3);
  cluster.start_node(4);
  cluster.run_for(3s);
  EXPECT_FALSE(cluster.is_caught_up(3));
  EXPECT_THAT(cluster.get_node(3).consensus->get_awaited_voter_ids(), ElementsAre(1, 2));
}

// No more than two voters lack their data at once, but voter 1 hears from two other holders while each is old.
TEST(RejoinOfSix, replies_of_successive_old_disks_do_not_suffice) {
  TestCluster cluster({.voter_count = 6});
  cluster.run_for(1s);
  std::map<NodeId, SimulatedDisk::Files> old_files;
  for (const NodeId id : {1, 2, 3}) {
    old_files[id] = cluster.get_node(id).disk.get_files();
  }
  cluster.connect_only({1, 2, 3, 4});
  cluster.run_for(600ms);
  const auto connect_star = [&](NodeId center_id, std::initializer_list<NodeId> ids) {
    cluster.connect_only({});
    for (const NodeId id : ids) {
      cluster.network.blocked_links.erase({center_id, id});
      cluster.network.blocked_links.erase({id, center_id});
    }
  };
  connect_star(1, {2, 5, 6});
  cluster.restart_with_files(1, old_files[1]);
  cluster.restart_with_files(2, old_files[2]);
  cluster.run_for(500ms);
  connect_star(2, {3, 5, 6});
  ASSERT_TRUE(
      cluster.run_until([&] { return cluster.get_node(2).applied_count + 2 >= cluster.get_history_size(); }, 1s));

  connect_star(1, {3, 5, 6});
  cluster.restart_with_files(3, old_files[3]);
  cluster.run_for(3s);
  EXPECT_THAT(cluster.get_node(1).consensus->get_awaited_voter_ids(), ElementsAre(2, 4));
  cluster.network = {};
  EXPECT_TRUE(cluster.wait_for_progress(cluster.get_node_ids(), 1s));
}

class RejoinWithoutGate : public Rejoin {
 protected:
  RejoinWithoutGate() : Rejoin({.disabled_rule = SafetyRule::gate}) {}
};

TEST_F(RejoinWithoutGate, old_disk_loses_applied_entries) {
  lose_follower_acknowledgements();
  EXPECT_THROW(cluster.run_for(3s), SafetyViolation);
}

TEST_F(Rejoin, empty_disk_with_bootstrap_flag_joins_the_existing_cluster) {
  cluster.run_for(5s);
  const std::uint64_t term = cluster.get_node(leader_id).consensus->get_status().term;
  cluster.restart_with_files(follower_id, {});
  EXPECT_TRUE(cluster.wait_for_progress({1, 2, 3}, 100ms));
  EXPECT_EQ(cluster.get_node(follower_id).restored_snapshot_count, 1);
  EXPECT_EQ(cluster.get_node(leader_id).consensus->get_status().term, term);
}

TEST_F(Rejoin, empty_cluster_without_bootstrap_flag_stays_empty) {
  for (const NodeId id : {1, 2, 3}) {
    cluster.get_node(id).settings.should_bootstrap = false;
    cluster.restart_with_files(id, {});
  }
  cluster.run_for(2s);
  EXPECT_EQ(cluster.get_node(1).consensus->get_status().last_index, 0);
}

TEST_F(Rejoin, bootstrap_rejects_different_seed_members) {
  cluster.get_node(3).settings.seed_members.push_back(TestCluster::make_member(4, false));
  for (const NodeId id : {1, 2, 3}) {
    cluster.restart_with_files(id, {});
  }
  EXPECT_THROW(cluster.run_for(1s), InputError);
}

TEST_F(Rejoin, cold_restart_copies_the_log_before_any_election) {
  cluster.run_for(5s);
  cluster.start_node(leader_id);
  cluster.start_node(other_id);
  cluster.restart_with_files(follower_id, {});
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_node(follower_id).applied_count > 300; }, 100ms));
  EXPECT_EQ(cluster.get_leader_id(), 0);
  EXPECT_TRUE(cluster.wait_for_progress({1, 2, 3}, 300ms));
}

TEST_F(Rejoin, corrupt_files_are_set_aside_and_recovered_from_peers) {
  cluster.run_for(5s);
  SimulatedDisk::Files files = cluster.get_node(follower_id).disk.get_files();
  const std::size_t file_count = files.size();
  for (auto& [name, data] : files) {
    data[data.size() / 2] ^= 1U;
  }
  cluster.restart_with_files(follower_id, files);
  EXPECT_TRUE(cluster.wait_for_progress({1, 2, 3}, 200ms));
  TestCluster::Node& node = cluster.get_node(follower_id);
  EXPECT_EQ(node.consensus->get_damaged_files().size(), file_count);
  EXPECT_EQ(node.disk.read_file("damaged-snapshot"), files.at("snapshot"));
  EXPECT_TRUE(node.disk.get_files().contains("damaged-log"));
}

TEST_F(Rejoin, full_disk_stops_the_node_and_is_never_acknowledged) {
  cluster.stop_node(other_id);
  cluster.run_for(10ms);
  cluster.get_node(follower_id).disk.set_full(true);
  cluster.run_for(8ms);
  const std::size_t history_size = cluster.get_history_size();
  cluster.run_for(1s);
  EXPECT_EQ(cluster.get_history_size(), history_size);
  EXPECT_THAT(cluster.get_node(follower_id).disk_error, HasSubstr("No space left"));
  cluster.get_node(follower_id).disk.set_full(false);
  cluster.start_node(follower_id);
  cluster.start_node(other_id);
  EXPECT_TRUE(cluster.wait_for_progress({1, 2, 3}, 1s));
}

TEST_F(Rejoin, malformed_messages_are_counted) {
  Consensus& leader = *cluster.get_node(leader_id).consensus;
  leader.handle_message(cluster.get_time(), follower_id, Bytes{});
  leader.handle_message(cluster.get_time(), follower_id, Bytes(40, 0xFF));
  EXPECT_EQ(leader.get_status().malformed_message_count, 2);
  EXPECT_TRUE(cluster.wait_for_progress({1, 2, 3}, 50ms));
}

TEST(SoleVoter, survives_power_losses_without_diverging_from_its_learner) {
  TestCluster cluster({.voter_count = 1, .learner_count = 1});
  cluster.get_node(1).disk.set_latency(10ms, 40ms);
  for (int round = 0; round < 50; ++round) {
    ASSERT_TRUE(cluster.wait_for_progress({1, 2}, 1s));
    cluster.start_node(1);
  }
}

TEST(SoleVoter, disk_and_configuration_from_before_the_growth_do_not_fork_the_log) {
  TestCluster cluster({.voter_count = 1});
  cluster.run_for(1s);
  const SimulatedDisk::Files old_files = cluster.get_node(1).disk.get_files();
  for (const NodeId id : {2, 3}) {
    cluster.start_node(id);
    ASSERT_TRUE(cluster.add_member(TestCluster::make_member(id, true), 2s));
  }
  cluster.stop_node(1);
  ASSERT_TRUE(cluster.wait_for_progress({2, 3}, 1s));
  cluster.restart_with_files(1, old_files);
  EXPECT_TRUE(cluster.wait_for_progress({1, 2, 3}, 1s));
}

TEST(SoleVoter, disk_from_before_the_growth_stops_leading_after_a_partition) {
  TestCluster cluster({.voter_count = 1});
  cluster.run_for(1s);
  for (const NodeId id : {2, 3}) {
    cluster.start_node(id);
    ASSERT_TRUE(cluster.add_member(TestCluster::make_member(id, true), 2s));
  }
  TestCluster isolated({.voter_count = 1});
  isolated.run_for(1s);
  isolated.start_node(1);
  isolated.run_for(1s);
  cluster.isolate_node(1);
  cluster.restart_with_foreign_files(1, isolated.get_node(1).disk.get_files());
  cluster.get_node(1).history_size_at_start = 0;
  cluster.run_for(2s);
  ASSERT_TRUE(cluster.get_node(1).consensus->get_status().is_ready_leader);
  cluster.network = {};
  cluster.run_for(3s);
  EXPECT_THAT(cluster.get_node(1).refusal, testing::HasSubstr("the log has forked"));
  EXPECT_TRUE(cluster.wait_for_progress({2, 3}, 1s));
}

TEST(SoleVoter, disk_from_before_the_promotion_of_its_learners_awaits_them_through_a_partition) {
  TestCluster cluster({.voter_count = 1, .learner_count = 2});
  cluster.run_for(1s);
  const SimulatedDisk::Files old_files = cluster.get_node(1).disk.get_files();
  for (const NodeId id : {2, 3}) {
    ASSERT_TRUE(cluster.add_member(TestCluster::make_member(id, true), 2s));
  }
  cluster.isolate_node(1);
  cluster.restart_with_files(1, old_files);
  cluster.run_for(2s);
  EXPECT_EQ(cluster.get_node(1).consensus->get_awaited_voter_ids(), (std::vector<NodeId>{2, 3}));
  cluster.network = {};
  EXPECT_TRUE(cluster.wait_for_progress({1, 2, 3}, 1s));
}

TEST(SoleVoter, refuses_to_start_with_a_corrupt_log) {
  TestCluster cluster({.voter_count = 1});
  cluster.run_for(1s);
  SimulatedDisk::Files files = cluster.get_node(1).disk.get_files();
  files.begin()->second.at(500) ^= 1U;
  EXPECT_THROW(cluster.restart_with_files(1, files), DiskError);
}

TEST(LargeState, lagging_follower_copies_a_20_mb_snapshot) {
  TestCluster cluster({.snapshot_interval_entry_count = 30, .entry_size = 400'000, .snapshot_size = 20'000'000});
  ASSERT_TRUE(cluster.wait_for_progress({1, 2, 3}, 1s));
  const NodeId follower_id = cluster.get_leader_id() % 3 + 1;
  cluster.isolate_node(follower_id);
  cluster.run_for(1200ms);
  cluster.network = {};
  EXPECT_TRUE(cluster.wait_for_progress({1, 2, 3}, 1s));
  EXPECT_GE(cluster.get_node(follower_id).restored_snapshot_count, 1);
}

TEST(Compaction, disk_use_levels_off_and_nodes_take_turns) {
  TestCluster cluster({.snapshot_interval_entry_count = 90});
  std::map<NodeId, Bytes> snapshots;
  int snapshot_count = 0;
  for (int step = 0; step < 300; ++step) {
    cluster.run_for(100ms);
    int changed_count = 0;
    for (const NodeId id : {1, 2, 3}) {
      const SimulatedDisk::Files& files = cluster.get_node(id).disk.get_files();
      ASSERT_LE(files.size(), 5);
      if (files.contains("snapshot") && std::exchange(snapshots[id], files.at("snapshot")) != files.at("snapshot")) {
        ++changed_count;
      }
    }
    ASSERT_LE(changed_count, 1);
    snapshot_count += changed_count;
  }
  EXPECT_GE(snapshot_count, 57);
}

TEST_F(Rejoin, refuses_a_log_that_starts_without_a_membership) {
  const Bytes segment = encode_log_record(1, EntryRecord{{}, 0, {1, EntryKind::barrier}});
  EXPECT_THROW(cluster.restart_with_files(follower_id, {{format_segment_name(1), segment}}), DiskError);
}

}  // namespace
}  // namespace twinrender
