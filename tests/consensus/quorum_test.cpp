// Each rule of docs/storage.md against the schedule that needs it. No edge reports anything.
#include <gmock/gmock.h>

#include <algorithm>

#include "consensus/test_cluster.h"
#include "logic/consensus/log_store.h"
#include "logic/consensus/membership.h"
#include "logic/consensus/peer_messages.h"
#include "protocol/wire.h"

namespace twinrender {
namespace {

/// Names each voter by its rank after the first leader, which has rank 0.
struct RankedCluster : TestCluster {
  explicit RankedCluster(NodeId voter_count, SafetyRule disabled_rule = SafetyRule::none)
      : TestCluster({.voter_count = voter_count, .disabled_rule = disabled_rule, .records_calls = true}) {
    run_for(2s);
    // Every entry so far commits on every node.
    submits_entries = false;
    run_for(20ms);
    submits_entries = true;
    ids = get_node_ids();
    std::ranges::rotate(ids, std::ranges::find(ids, get_leader_id()));
  }

  Node& get_voter(std::size_t rank) { return get_node(ids.at(rank)); }

  void run_with_ranks(const std::vector<std::size_t>& ranks, Duration duration) {
    std::vector<NodeId> connected_ids;
    std::ranges::transform(ranks, std::back_inserter(connected_ids), [&](std::size_t rank) { return ids.at(rank); });
    connect_only(connected_ids);
    run_for(duration);
  }

  /// The clocks return too, by too little for any detector.
  void revert_voter(const MemorySnapshot& snapshot) { restore_memory_snapshot(snapshot, 200ms); }

  std::vector<NodeId> ids;
};

/// The cluster must survive run_schedule and then continue, and must lose an applied entry without rule.
void expect_rule_to_prevent_loss(SafetyRule rule, NodeId voter_count,
                                 const std::function<void(RankedCluster&)>& run_schedule) {
  const auto run_cluster = [&](SafetyRule disabled_rule) {
    RankedCluster cluster(voter_count, disabled_rule);
    run_schedule(cluster);
    cluster.network = {};
    return cluster.wait_for_progress({cluster.ids.front(), cluster.ids.back()}, 2s);
  };
  EXPECT_TRUE(run_cluster(SafetyRule::none));
  EXPECT_THROW(run_cluster(rule), SafetyViolation);
}

TEST(Quorum, is_a_majority_of_up_to_three_voters_and_otherwise_shares_two) {
  std::vector<std::size_t> sizes;
  for (std::size_t voter_count = 1; voter_count <= 9; ++voter_count) {
    sizes.push_back(get_quorum_size(voter_count));
  }
  EXPECT_THAT(sizes, testing::ElementsAre(1, 2, 2, 3, 4, 4, 5, 5, 6));
}

/// The voter count, the snapshot's age in milliseconds, and the rank of the voter that returns to it.
class UndetectedRollback : public testing::TestWithParam<std::tuple<NodeId, int, std::size_t>> {};

TEST_P(UndetectedRollback, loses_nothing_and_stops_no_holder_while_the_other_holders_are_unreachable) {
  const auto [voter_count, age_ms, reverted_rank] = GetParam();
  RankedCluster cluster(voter_count);
  const MemorySnapshot snapshot = cluster.take_memory_snapshot(cluster.ids[reverted_rank]);
  std::vector<std::size_t> holder_ranks;
  std::vector<std::size_t> lacking_ranks{reverted_rank};
  for (std::size_t rank = 0; rank < voter_count; ++rank) {
    (rank < get_quorum_size(voter_count) ? holder_ranks : lacking_ranks).push_back(rank);
  }
  const std::size_t earlier_size = cluster.get_history_size();
  cluster.run_with_ranks(holder_ranks, age_ms * 1ms);
  ASSERT_GT(cluster.get_history_size(), earlier_size);
  cluster.revert_voter(snapshot);
  cluster.run_with_ranks(lacking_ranks, 3s);
  EXPECT_EQ(cluster.get_leader_id(), 0);
  cluster.network = {};
  EXPECT_TRUE(cluster.wait_for_progress(cluster.ids, 1s)) << cluster.describe_nodes();
}

INSTANTIATE_TEST_SUITE_P(All, UndetectedRollback,
                         testing::Combine(testing::Values(4, 5, 6), testing::Values(50, 1000, 10'000),
                                          testing::Values(0, 1)));

TEST(QuorumRule, keeps_a_reverted_voter_from_completing_two_majorities) {
  expect_rule_to_prevent_loss(SafetyRule::quorum_overlap, 5, [](RankedCluster& cluster) {
    const MemorySnapshot snapshot = cluster.take_memory_snapshot(cluster.ids[1]);
    cluster.run_with_ranks({0, 1, 2}, 100ms);
    cluster.revert_voter(snapshot);
    cluster.run_with_ranks({1, 3, 4}, 1s);
  });
}

TEST(QuorumRule, keeps_a_reverted_leader_from_committing_two_removals) {
  expect_rule_to_prevent_loss(SafetyRule::joint_quorum, 5, [](RankedCluster& cluster) {
    const MemorySnapshot snapshot = cluster.take_memory_snapshot(cluster.ids[0]);
    const auto remove_voter = [&](std::size_t rank) {
      TestCluster::Node& leader = cluster.get_voter(0);
      ASSERT_EQ(leader.consensus->remove_member(leader.read_clock(), cluster.ids[rank]), std::nullopt);
    };
    cluster.run_with_ranks({0, 3, 4}, 0ms);
    remove_voter(1);
    cluster.run_for(50ms);
    cluster.run_with_ranks({0, 1, 2}, 10ms);
    cluster.revert_voter(snapshot);
    remove_voter(3);
    cluster.run_for(50ms);
  });
}

TEST(HashChain, keeps_a_follower_from_applying_a_forgotten_entry) {
  expect_rule_to_prevent_loss(SafetyRule::append_hash, 4, [](RankedCluster& cluster) {
    const MemorySnapshot snapshot = cluster.take_memory_snapshot(cluster.ids[0]);
    cluster.run_with_ranks({0, 1}, 40ms);
    cluster.revert_voter(snapshot);
    cluster.get_voter(0).inbox.clear();
    cluster.network.blocked_links = {{cluster.ids[1], cluster.ids[0]}};
    cluster.run_for(200ms);
  });
}

TEST(HashChain, keeps_a_leader_from_counting_acknowledgements_of_a_forgotten_entry) {
  expect_rule_to_prevent_loss(SafetyRule::reply_hash, 4, [](RankedCluster& cluster) {
    const MemorySnapshot snapshot = cluster.take_memory_snapshot(cluster.ids[0]);
    for (const NodeId id : cluster.ids) {
      cluster.network.added_delays[{id, cluster.ids[0]}] = 60ms;
    }
    cluster.run_for(30ms);
    cluster.revert_voter(snapshot);
    cluster.run_with_ranks({1, 2, 3}, 1s);
  });
}

TEST(BranchRule, keeps_a_longer_branch_from_replacing_a_committed_one) {
  expect_rule_to_prevent_loss(SafetyRule::branches, 4, [](RankedCluster& cluster) {
    const MemorySnapshot snapshot = cluster.take_memory_snapshot(cluster.ids[0]);
    const std::size_t earlier_size = cluster.get_history_size();
    // The followers never learn of the commit.
    cluster.run_with_ranks({0, 2, 3}, 0ms);
    ASSERT_TRUE(cluster.run_until([&] { return cluster.get_history_size() > earlier_size; }, 100ms));
    cluster.get_voter(2).inbox.clear();
    cluster.get_voter(3).inbox.clear();
    cluster.revert_voter(snapshot);
    cluster.get_voter(0).inbox.clear();
    cluster.run_with_ranks({0, 1}, 70ms);
    // Only the holder of the longer branch reaches a quorum.
    cluster.run_with_ranks({1, 2, 3}, 0ms);
    cluster.network.blocked_links.insert({{cluster.ids[2], cluster.ids[3]}, {cluster.ids[3], cluster.ids[2]}});
    cluster.run_for(2s);
  });
}

TEST(BranchRule, elects_a_leader_among_three_branches_without_the_reverted_one) {
  RankedCluster cluster(4);
  const MemorySnapshot snapshot = cluster.take_memory_snapshot(cluster.ids[0]);
  for (const std::size_t rank : {1, 2, 3}) {
    cluster.revert_voter(snapshot);
    cluster.run_with_ranks({0, rank}, 25ms);
  }
  cluster.run_with_ranks({1, 2, 3}, 0ms);
  EXPECT_TRUE(cluster.wait_for_progress({cluster.ids[1], cluster.ids[2], cluster.ids[3]}, 500ms));
}

void commit_on_four_and_revert_two_disks(RankedCluster& cluster) {
  const std::array old_files{cluster.get_voter(1).disk.get_files(), cluster.get_voter(2).disk.get_files()};
  cluster.run_with_ranks({0, 1, 2, 3}, 100ms);
  cluster.restart_with_files(cluster.ids[1], old_files[0]);
  cluster.restart_with_files(cluster.ids[2], old_files[1]);
  cluster.run_with_ranks({1, 2, 4, 5}, 3s);
}

TEST(GateRule, keeps_two_old_disks_from_voting) {
  expect_rule_to_prevent_loss(SafetyRule::gate, 6, commit_on_four_and_revert_two_disks);
}

TEST(GateRule, keeps_two_old_disks_from_confirming_each_other) {
  expect_rule_to_prevent_loss(SafetyRule::gate_ready_count, 6, commit_on_four_and_revert_two_disks);
}

TEST(GateRule, keeps_two_old_disks_of_four_voters_from_continuing_with_a_lagging_one) {
  expect_rule_to_prevent_loss(SafetyRule::gate_ready_count, 4, [](RankedCluster& cluster) {
    const std::array old_files{cluster.get_voter(1).disk.get_files(), cluster.get_voter(2).disk.get_files()};
    cluster.run_with_ranks({0, 1, 2}, 1s);
    cluster.restart_with_files(cluster.ids[1], old_files[0]);
    cluster.restart_with_files(cluster.ids[2], old_files[1]);
    cluster.run_with_ranks({1, 2, 3}, 3s);
  });
}

TEST(GateRule, keeps_a_leader_from_counting_forgotten_acknowledgements) {
  expect_rule_to_prevent_loss(SafetyRule::gate_term, 6, [](RankedCluster& cluster) {
    const std::array old_files{cluster.get_voter(1).disk.get_files(), cluster.get_voter(2).disk.get_files()};
    // The leader has then heard a quorum since its last check.
    cluster.run_for(50ms);
    cluster.run_with_ranks({0, 1, 2}, 25ms);
    cluster.pause_node(cluster.ids[0], 170ms);
    cluster.restart_with_files(cluster.ids[1], old_files[0]);
    cluster.restart_with_files(cluster.ids[2], old_files[1]);
    cluster.run_with_ranks({1, 2, 3, 4, 5}, 170ms);
    cluster.run_with_ranks({0, 3}, 100ms);
    cluster.run_with_ranks({1, 2, 4, 5}, 2s);
  });
}

TEST(GateRule, finds_the_term_before_a_vote_on_the_disk_of_each_pre_voter) {
  for (const SafetyRule disabled_rule : {SafetyRule::none, SafetyRule::pre_vote_term}) {
    RankedCluster cluster(4, disabled_rule);
    cluster.run_with_ranks({}, 500ms);
    TestCluster::Node& voter = cluster.get_voter(1);
    const ConsensusStatus status = voter.consensus->get_status();
    Term stored_term = 0;
    voter.observe_message = [&](const Bytes& encoding) {
      if (std::holds_alternative<VoteReply>(decode_peer_message(encoding).value().body)) {
        stored_term = LogStore(voter.disk).get_term();
      }
    };
    const VoteRequest request{.last_position = {status.term, status.last_index}, .is_pre_vote = true};
    voter.consensus->handle_message(cluster.get_time(), cluster.ids[2],
                                    encode_message(PeerMessage{"", status.term + 5, request, status.cluster_id}));
    ASSERT_TRUE(cluster.run_until([&] { return stored_term != 0; }, 100ms));
    EXPECT_EQ(stored_term == status.term + 4, disabled_rule == SafetyRule::none);
  }
}

class DeadVoters : public testing::TestWithParam<NodeId> {
 protected:
  /// Stops the leader and the following voters, and returns the others.
  std::vector<NodeId> stop_voters(std::size_t count) {
    std::ranges::for_each(std::span(cluster.ids).first(count), [&](NodeId id) { cluster.stop_node(id); });
    return {cluster.ids.begin() + static_cast<std::ptrdiff_t>(count), cluster.ids.end()};
  }

  RankedCluster cluster{GetParam()};
};

TEST_P(DeadVoters, leave_a_quorum_that_resumes_after_a_pause_or_a_restart_of_each_member) {
  const std::vector<NodeId> ids = stop_voters(GetParam() - get_quorum_size(GetParam()));
  ASSERT_TRUE(cluster.wait_for_progress(ids, 300ms));
  for (const NodeId id : ids) {
    cluster.pause_node(id, 10s);
    cluster.run_for(10s);
    ASSERT_TRUE(cluster.wait_for_progress(ids, 1s)) << cluster.describe_nodes();
    cluster.stop_node(id);
    cluster.run_for(10s);
    cluster.start_node(id);
    ASSERT_TRUE(cluster.wait_for_progress(ids, 1s)) << cluster.describe_nodes();
  }
}

TEST_P(DeadVoters, may_be_one_of_five_or_more_after_a_power_loss) {
  const std::vector<NodeId> ids = stop_voters(1);
  for (int round = 0; round < 20; ++round) {
    for (const NodeId id : ids) {
      cluster.stop_node(id);
    }
    for (const NodeId id : ids) {
      cluster.run_for(Duration(cluster.random() % Duration(round * 50ms + 1ms).count()));
      cluster.start_node(id);
    }
    if (GetParam() == 4) {
      // The replies equal those of two old disks and a lagging voter, so the operator starts the dead one empty.
      ASSERT_FALSE(cluster.wait_for_progress({ids.front()}, 3s));
      ASSERT_THAT(cluster.get_node(ids.front()).consensus->get_awaited_voter_ids(),
                  testing::ElementsAre(cluster.ids[0]));
      cluster.restart_with_files(cluster.ids[0], {});
    }
    ASSERT_TRUE(cluster.wait_for_progress(ids, 2s)) << "round=" << round << "\n" << cluster.describe_nodes();
    cluster.stop_node(cluster.ids[0]);
  }
}

TEST_P(DeadVoters, beyond_the_quorum_stop_the_commits_and_the_leader) {
  const std::size_t quorum_size = get_quorum_size(GetParam());
  std::ranges::for_each(std::span(cluster.ids).subspan(quorum_size - 1), [&](NodeId id) { cluster.stop_node(id); });
  const std::size_t history_size = cluster.get_history_size();
  cluster.run_for(1s);
  EXPECT_EQ(cluster.get_history_size(), history_size);
  EXPECT_EQ(cluster.get_leader_id(), 0);
}

TEST_P(DeadVoters, are_awaited_if_the_other_holders_may_be_empty) {
  const std::vector<NodeId> ids = stop_voters(1);
  for (std::size_t index = 0; index < ids.size(); ++index) {
    const bool is_empty = index + 1 < get_quorum_size(GetParam());
    cluster.restart_with_files(ids[index],
                               is_empty ? SimulatedDisk::Files{} : cluster.get_node(ids[index]).disk.get_files());
  }
  cluster.run_for(5s);
  EXPECT_THAT(cluster.get_node(ids.back()).consensus->get_awaited_voter_ids(), testing::ElementsAre(cluster.ids[0]));
  cluster.start_node(cluster.ids[0]);
  EXPECT_TRUE(cluster.wait_for_progress(cluster.ids, 1s));
}

INSTANTIATE_TEST_SUITE_P(VoterCount, DeadVoters, testing::Values(4, 5, 6), testing::PrintToStringParamName());

}  // namespace
}  // namespace twinrender
