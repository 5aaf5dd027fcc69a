#include <gmock/gmock.h>

#include "consensus/seed_range.h"
#include "consensus/test_cluster.h"
#include "logic/consensus/membership.h"
#include "protocol/errors.h"

namespace twinrender {
namespace {

using testing::HasSubstr;
using testing::Optional;

TEST(Membership, new_learner_with_an_empty_disk_joins_once_added) {
  TestCluster cluster({});
  cluster.start_node(9);
  cluster.run_for(5s);
  EXPECT_EQ(cluster.get_node(9).applied_count, 0);
  ASSERT_TRUE(cluster.add_member(TestCluster::make_member(9, false), 1s));
  EXPECT_TRUE(cluster.wait_for_progress({9}, 200ms));
}

TEST(Membership, promotion_is_refused_with_an_address_that_the_learner_does_not_have) {
  TestCluster cluster({.learner_count = 1});
  cluster.run_for(2s);
  EXPECT_FALSE(cluster.add_member({4, "logic-44:1", true}, 1s));
  EXPECT_TRUE(cluster.add_member(TestCluster::make_member(4, true), 1s));
}

TEST(Membership, empty_learner_rejoins_while_a_voter_is_down) {
  TestCluster cluster({.learner_count = 1});
  cluster.run_for(3s);
  cluster.stop_node(cluster.get_leader_id() % 3 + 1);
  cluster.restart_with_files(4, {});
  EXPECT_TRUE(cluster.wait_for_progress({4}, 300ms));
}

TEST(Membership, dead_voter_is_replaced_and_no_longer_awaited) {
  TestCluster cluster({.voter_count = 6});
  cluster.run_for(1s);
  cluster.stop_node(1);
  cluster.start_node(2);
  ASSERT_TRUE(cluster.wait_for_progress({2, 3, 4, 5, 6}, 1s));
  cluster.start_node(7);
  EXPECT_FALSE(cluster.add_member(TestCluster::make_member(7, true), 1s));
  EXPECT_TRUE(cluster.is_caught_up(2));
  ASSERT_TRUE(cluster.remove_member(1, 1s));
  ASSERT_TRUE(cluster.add_member(TestCluster::make_member(7, true), 1s));
  const std::vector<NodeId> ids{2, 3, 4, 5, 6, 7};
  ASSERT_TRUE(cluster.wait_for_progress(ids, 1s));

  for (const NodeId id : ids) {
    cluster.start_node(id);
  }
  cluster.restart_with_files(3, {});
  ASSERT_TRUE(cluster.wait_for_progress(ids, 1s));
  cluster.stop_node(2);
  cluster.stop_node(3);
  EXPECT_TRUE(cluster.wait_for_progress({4, 5, 6, 7}, 1s));
}

TEST(Membership, cluster_grows_from_one_voter_and_shrinks_to_another) {
  TestCluster cluster({.voter_count = 1});
  for (const NodeId id : {2, 3}) {
    cluster.start_node(id);
    ASSERT_TRUE(cluster.add_member(TestCluster::make_member(id, true), 2s));
  }
  for (const NodeId id : {1, 2}) {
    ASSERT_TRUE(cluster.remove_member(id, 2s));
  }
  cluster.start_node(3);
  EXPECT_TRUE(cluster.wait_for_progress({3}, 1s));
}

/// Two voters, and the learner 3, whose promotion reaches only the leader and itself.
class InterruptedPromotion : public testing::Test {
 protected:
  InterruptedPromotion() {
    cluster.run_for(1s);
    leader_id = cluster.get_leader_id();
    follower_id = 3 - leader_id;
    cluster.isolate_node(follower_id);
    EXPECT_EQ(cluster.get_node(leader_id).consensus->add_member(cluster.get_time(), TestCluster::make_member(3, true)),
              std::nullopt);
    cluster.run_for(100ms);
    cluster.network = {};
  }

  void expect_progress_after_empty_disk(NodeId id) {
    cluster.network = {};
    cluster.isolate_node(3);
    cluster.restart_with_files(id, {});
    cluster.run_for(2s);
    cluster.network = {};
    EXPECT_TRUE(cluster.wait_for_progress({1, 2, 3}, 2s));
  }

  TestCluster cluster{{.voter_count = 2, .learner_count = 1}};
  NodeId leader_id = 0;
  NodeId follower_id = 0;
};

TEST_F(InterruptedPromotion, loses_nothing_with_the_leaders_disk) {
  expect_progress_after_empty_disk(leader_id);
}

TEST_F(InterruptedPromotion, loses_nothing_if_the_new_voter_could_lead_a_forgetful_majority) {
  // The leader's disk loses the promotion first, and the follower's after the new voter has had time to pass it on.
  cluster.isolate_node(leader_id);
  cluster.restart_with_files(leader_id, {});
  cluster.network.blocked_links.erase({leader_id, follower_id});
  cluster.network.blocked_links.erase({follower_id, leader_id});
  cluster.isolate_node(3);
  ASSERT_TRUE(
      cluster.run_until([&] { return cluster.get_node(leader_id).consensus->get_status().last_index > 0; }, 1s));
  cluster.network = {};
  cluster.isolate_node(leader_id);
  cluster.run_for(1s);
  expect_progress_after_empty_disk(follower_id);
}

// The leader of a forgotten term would otherwise have left entries on the new voter that the next one mistakes for its
// own.
TEST(Membership, uncommitted_voter_elects_no_leader_whose_term_one_disk_can_forget) {
  for (const std::uint64_t seed : get_seed_range(50)) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    TestCluster cluster({.seed = seed, .voter_count = 2, .learner_count = 1});
    cluster.run_for(1s);
    const NodeId leader_id = cluster.get_leader_id();
    const NodeId follower_id = 3 - leader_id;
    const auto run_without = [&](std::initializer_list<NodeId> ids, Duration duration) {
      std::ranges::for_each(ids, [&](NodeId id) { cluster.isolate_node(id); });
      cluster.run_for(duration);
      cluster.network = {};
    };
    cluster.isolate_node(follower_id);
    ASSERT_EQ(cluster.get_node(leader_id).consensus->add_member(cluster.get_time(), TestCluster::make_member(3, true)),
              std::nullopt);
    run_without({follower_id}, 5ms);
    run_without({follower_id, 3}, 400ms);
    run_without({follower_id}, 1s);
    cluster.restart_with_files(leader_id, {});
    run_without({3}, 1s + Duration(cluster.random() % Duration(100ms).count()));
    EXPECT_TRUE(cluster.wait_for_progress({1, 2, 3}, 2s));
  }
}

TEST(Membership, uncommitted_voter_commits_no_entry_from_before_its_promotion) {
  // The learner acknowledges those entries before or after the promotion.
  for (const Duration learner_latency : {1ms, 40ms}) {
    TestCluster cluster({.voter_count = 2, .learner_count = 1});
    cluster.get_node(3).disk.set_latency(learner_latency, learner_latency);
    cluster.run_for(1s);
    const NodeId leader_id = cluster.get_leader_id();
    cluster.isolate_node(3 - leader_id);
    cluster.run_for(40ms);
    ASSERT_EQ(cluster.get_node(leader_id).consensus->add_member(cluster.get_time(), TestCluster::make_member(3, true)),
              std::nullopt);
    cluster.run_for(200ms);
    cluster.network = {};
    cluster.isolate_node(3);
    cluster.restart_with_files(leader_id, {});
    cluster.run_for(2s);
    cluster.network = {};
    EXPECT_TRUE(cluster.wait_for_progress({1, 2, 3}, 2s));
  }
}

TEST(Membership, learner_that_is_always_ahead_of_two_slow_voters_is_promoted) {
  TestCluster cluster({.voter_count = 2, .learner_count = 1});
  for (const NodeId id : {1, 2}) {
    cluster.get_node(id).disk.set_latency(50ms, 60ms);
  }
  ASSERT_TRUE(cluster.wait_for_progress({1, 2, 3}, 3s));
  cluster.run_for(1s);
  EXPECT_TRUE(cluster.add_member(TestCluster::make_member(3, true), 1s));
}

TEST(Membership, disk_from_the_time_of_one_voter_awaits_the_configured_voters) {
  TestCluster cluster({.voter_count = 1, .learner_count = 2, .keeps_records = true});
  cluster.run_for(1s);
  const SimulatedDisk::Files old_files = cluster.get_node(1).disk.get_files();
  for (const NodeId id : {2, 3}) {
    ASSERT_TRUE(cluster.add_member(TestCluster::make_member(id, true), 2s));
    cluster.get_node(1).settings.seed_members.at(id - 1).is_voter = true;
  }
  cluster.isolate_node(1);
  cluster.restart_with_files(1, old_files);
  cluster.run_for(2s);
  EXPECT_EQ(cluster.get_node(1).consensus->get_diagnostics(cluster.get_time()).awaited_voter_ids,
            (std::vector<NodeId>{2, 3}));
  cluster.network = {};
  EXPECT_TRUE(cluster.wait_for_progress({1, 2, 3}, 1s));
}

TEST(Membership, disk_from_the_time_of_one_voter_does_not_lead_the_grown_cluster) {
  TestCluster cluster({.voter_count = 1, .learner_count = 2});
  cluster.run_for(1s);
  const SimulatedDisk::Files old_files = cluster.get_node(1).disk.get_files();
  for (const NodeId id : {2, 3}) {
    ASSERT_TRUE(cluster.add_member(TestCluster::make_member(id, true), 2s));
  }
  cluster.restart_with_files(1, old_files);
  EXPECT_TRUE(cluster.wait_for_progress({1, 2, 3}, 1s));
}

TEST(Membership, refused_changes_name_the_reason) {
  TestCluster cluster({});
  cluster.run_for(1s);
  const NodeId dead_id = cluster.get_leader_id() % 3 + 1;
  const NodeId live_id = dead_id % 3 + 1;
  cluster.stop_node(dead_id);
  cluster.run_for(1s);
  const TimePoint now = cluster.get_time();
  Consensus& leader = *cluster.get_node(cluster.get_leader_id()).consensus;
  EXPECT_THAT(leader.remove_member(now, live_id), Optional(HasSubstr("no quorum")));
  EXPECT_THAT(leader.add_member(now, {live_id, "other:1"}), Optional(HasSubstr("has address")));
  EXPECT_THAT(leader.add_member(now, {live_id, "other:1"}), Optional(testing::Not(HasSubstr("remove"))));
  EXPECT_THAT(leader.add_member(now, {9, "logic-1:1"}), Optional(HasSubstr("has address")));
  EXPECT_THAT(leader.add_member(now, {0, "other:1"}), Optional(HasSubstr("nonzero")));
  EXPECT_THAT(leader.add_member(now, TestCluster::make_member(live_id, false)), Optional(HasSubstr("is a voter")));
  EXPECT_THAT(cluster.get_node(live_id).consensus->remove_member(now, dead_id), Optional(HasSubstr("not the leader")));
}

TEST(Membership, duplicate_seed_id_is_an_input_error) {
  TestCluster cluster({});
  cluster.get_node(1).settings.seed_members.push_back({2, "other:1"});
  EXPECT_THROW(cluster.start_node(1), InputError);
}

TEST(SettledRemoval, power_loss_of_all_nodes_does_not_wait_for_the_removed_voter) {
  for (std::uint64_t seed = 1; seed <= 100; ++seed) {
    TestCluster cluster({.seed = seed, .voter_count = 4});
    cluster.run_for(1s);
    Consensus& leader = *cluster.get_node(cluster.get_leader_id()).consensus;
    const NodeId removed_id = cluster.get_leader_id() % 4 + 1;
    cluster.network.loss_percent = 10;
    ASSERT_FALSE(leader.remove_member(cluster.get_time(), removed_id));
    ASSERT_TRUE(cluster.run_until(
        [&] { return leader.get_members().size() == 3 && leader.get_status().is_membership_settled; }, 1s));
    cluster.restart_all_nodes();
    cluster.stop_node(removed_id);
    ASSERT_TRUE(cluster.wait_for_progress({removed_id % 4 + 1}, 2s)) << "seed=" << seed;
  }
}

TEST(Membership, removal_does_not_count_a_voter_that_replies_with_a_blocked_disk) {
  for (const NodeId voter_count : {3, 4, 5, 6}) {
    TestCluster cluster({.voter_count = voter_count});
    cluster.run_for(1s);
    const auto get_id = [&, leader_id = cluster.get_leader_id()](NodeId offset) {
      return (leader_id + offset - 1) % voter_count + 1;
    };
    for (NodeId offset = 1; offset <= voter_count - get_quorum_size(voter_count); ++offset) {
      cluster.get_node(get_id(offset)).disk.set_blocked(true);
    }
    cluster.run_for(1s);
    EXPECT_THAT(cluster.get_node(get_id(0)).consensus->remove_member(cluster.get_time(), get_id(voter_count - 1)),
                Optional(HasSubstr("no quorum")));
    EXPECT_TRUE(cluster.wait_for_progress({get_id(0)}, 100ms));
    EXPECT_TRUE(cluster.remove_member(get_id(1), 1s));
  }
}

TEST(Membership, removal_completes_if_another_voter_dies_before_it_commits) {
  for (const NodeId voter_count : {4, 5}) {
    for (const NodeId dead_offset : {0, 2}) {
      TestCluster cluster({.voter_count = voter_count});
      cluster.run_for(1s);
      const auto get_id = [&, leader_id = cluster.get_leader_id()](NodeId offset) {
        return (leader_id + offset - 1) % voter_count + 1;
      };
      ASSERT_EQ(cluster.get_node(get_id(0)).consensus->remove_member(cluster.get_time(), get_id(1)), std::nullopt);
      cluster.stop_node(get_id(dead_offset));
      ASSERT_TRUE(cluster.wait_for_progress({get_id(3)}, 1s)) << cluster.describe_nodes();
      EXPECT_EQ(cluster.get_node(get_id(3)).consensus->get_members().size(), voter_count - 1);
    }
  }
}

TEST(Membership, is_not_settled_while_a_change_is_uncommitted) {
  TestCluster cluster({});
  cluster.run_for(1s);
  Consensus& leader = *cluster.get_node(cluster.get_leader_id()).consensus;
  const NodeId blocked_id = cluster.get_leader_id() % 3 + 1;
  cluster.get_node(blocked_id).disk.set_blocked(true);
  ASSERT_EQ(leader.remove_member(cluster.get_time(), blocked_id % 3 + 1), std::nullopt);
  cluster.run_for(1s);
  ASSERT_EQ(leader.get_members().size(), 3U);
  EXPECT_FALSE(leader.get_status().is_membership_settled);
  cluster.get_node(blocked_id).disk.set_blocked(false);
  EXPECT_TRUE(cluster.run_until([&] { return leader.get_status().is_membership_settled; }, 1s));
  EXPECT_EQ(leader.get_members().size(), 2U);
}

TEST(Membership, learner_joins_beside_a_dead_voter_after_more_node_ids_than_a_cluster_can_have_members) {
  TestCluster cluster({});
  constexpr NodeId last_id = 75;
  for (NodeId id = 4; id < last_id; ++id) {
    cluster.start_node(id);
    ASSERT_TRUE(cluster.add_member(TestCluster::make_member(id, false), 1s));
    ASSERT_TRUE(cluster.wait_for_progress({id}, 1s)) << "id=" << id;
    ASSERT_TRUE(cluster.remove_member(id, 1s));
    cluster.stop_node(id);
  }
  cluster.stop_node(cluster.get_leader_id() % 3 + 1);
  // Its configuration lacks a voter, as after a replacement.
  cluster.get_node(last_id).settings.seed_members = {TestCluster::make_member(cluster.get_leader_id(), true)};
  cluster.start_node(last_id);
  ASSERT_TRUE(cluster.add_member(TestCluster::make_member(last_id, false), 1s));
  EXPECT_TRUE(cluster.wait_for_progress({last_id}, 1s));
}

TEST(Membership, leader_is_removed_despite_slow_disks_and_links) {
  for (const std::uint64_t seed : get_seed_range(60)) {
    TestCluster cluster({.seed = seed, .voter_count = 2 + seed % 4});
    cluster.network.delay_min = cluster.network.delay_max = 10ms * (1 + seed % 3);
    for (const NodeId id : cluster.get_node_ids()) {
      const Duration latency = 30ms * (1 + cluster.random() % 4);
      cluster.get_node(id).disk.set_latency(latency, latency);
    }
    ASSERT_TRUE(cluster.wait_for_progress(cluster.get_node_ids(), 10s)) << "seed=" << seed;
    cluster.run_for(4s);
    EXPECT_TRUE(cluster.remove_member(cluster.get_leader_id(), 2s)) << "seed=" << seed;
  }
}

TEST(Membership, death_during_the_promotion_of_a_learner_that_missed_a_voter_stops_no_commit) {
  for (Duration delay{}; delay < 200ms; delay += 5ms) {
    SCOPED_TRACE(testing::Message() << "delay_ms=" << delay / 1ms);
    TestCluster cluster({});
    cluster.run_for(1s);
    const NodeId leader_id = cluster.get_leader_id();
    ASSERT_TRUE(cluster.add_member(TestCluster::make_member(4, false), 1s));
    cluster.network.blocked_links = {{leader_id, 4}};
    cluster.start_node(4);
    cluster.run_for(1s);
    cluster.network = {};
    ASSERT_TRUE(cluster.wait_for_progress({4}, 1s));
    ASSERT_EQ(cluster.get_node(4).consensus->get_diagnostics(cluster.get_time()).gate_passage,
              GatePassage::learner_majority);

    std::ignore = cluster.add_member(TestCluster::make_member(4, true), delay);
    const NodeId dead_id = leader_id % 3 + 1;
    cluster.stop_node(dead_id);
    std::ignore = cluster.add_member(TestCluster::make_member(4, true), 200ms);
    ASSERT_TRUE(cluster.wait_for_progress({leader_id}, 200ms));
    cluster.start_node(dead_id);
    EXPECT_TRUE(cluster.add_member(TestCluster::make_member(4, true), 5s));
  }
}

TEST(MovedNode, announces_its_address_to_a_learner_that_missed_its_start) {
  for (const NodeId moved_id : {1, 4}) {
    TestCluster cluster({.learner_count = 2});
    cluster.run_for(1s);
    TestCluster::Node& node = cluster.get_node(moved_id);
    node.settings.seed_members.at(moved_id - 1).address = "moved:1";
    cluster.network.blocked_links = {{moved_id, 5}};
    cluster.start_node(moved_id);
    ASSERT_TRUE(cluster.wait_for_progress({moved_id}, 2s));
    cluster.network = {};
    cluster.run_for(1500ms);
    EXPECT_EQ(cluster.get_node(5).consensus->list_announced_members().at(moved_id - 1).address, "moved:1");
  }
}

}  // namespace
}  // namespace twinrender
