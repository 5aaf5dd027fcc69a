// Restarts and clock steps of three voters, whose quorums tolerate no rollback.
#include <gmock/gmock.h>

#include "consensus/seed_range.h"
#include "consensus/test_cluster.h"
#include "logic/consensus/peer_messages.h"
#include "logic/consensus/storage_format.h"

namespace twinrender {
namespace {

using testing::ElementsAre;

struct ThreeVoters : TestCluster {
  explicit ThreeVoters(std::uint64_t seed = 1) : TestCluster({.seed = seed}) {
    run_for(1s + Duration(random() % Duration(2s).count()));
    leader_id = get_leader_id();
    follower_id = leader_id % 3 + 1;
    other_id = follower_id % 3 + 1;
  }

  ConsensusDiagnostics get_diagnostics(NodeId id) { return get_node(id).consensus->get_diagnostics(get_time()); }

  /// Flips one bit in the middle of the largest log segment.
  void restart_follower_with_corrupt_segment() {
    stop_node(follower_id);
    SimulatedDisk::Files files = get_node(follower_id).disk.get_files();
    const auto get_segment_size = [](const auto& file) {
      return parse_segment_name(file.first) ? file.second.size() : 0;
    };
    Bytes& segment = std::ranges::max_element(files, {}, get_segment_size)->second;
    segment[segment.size() / 2] ^= 1U;
    restart_with_files(follower_id, files);
  }

  void expect_follower_to_await(NodeId awaited_id) {
    run_for(2s);
    EXPECT_EQ(get_diagnostics(follower_id).gate_passage, GatePassage::waiting);
    EXPECT_THAT(get_diagnostics(follower_id).awaited_voter_ids, ElementsAre(awaited_id));
  }

  NodeId leader_id;
  NodeId follower_id;
  NodeId other_id;
};

TEST(Restart, beside_a_dead_voter_awaits_it) {
  ThreeVoters cluster;
  cluster.stop_node(cluster.leader_id);
  cluster.start_node(cluster.follower_id);
  cluster.expect_follower_to_await(cluster.leader_id);
}

TEST(Restart, old_or_empty_disk_awaits_all_voters_also_at_its_second_start) {
  for (const bool is_empty : {false, true}) {
    ThreeVoters cluster;
    const SimulatedDisk::Files old_files = cluster.get_node(cluster.follower_id).disk.get_files();
    cluster.run_for(40ms);
    cluster.stop_node(cluster.leader_id);
    cluster.restart_with_files(cluster.follower_id, is_empty ? SimulatedDisk::Files{} : old_files);
    cluster.expect_follower_to_await(cluster.leader_id);
    cluster.start_node(cluster.follower_id);
    cluster.expect_follower_to_await(cluster.leader_id);
  }
}

TEST(Restart, corrupt_segment_awaits_all_voters) {
  ThreeVoters cluster;
  cluster.stop_node(cluster.leader_id);
  cluster.restart_follower_with_corrupt_segment();
  cluster.expect_follower_to_await(cluster.leader_id);
}

TEST(Restart, disk_that_lacks_only_the_term_of_a_vote_awaits_all_voters) {
  ThreeVoters cluster;
  cluster.stop_node(cluster.leader_id);
  cluster.run_for(50ms);
  // The voter after the leader is the first candidate.
  const NodeId candidate_id = std::exchange(cluster.follower_id, cluster.other_id);
  TestCluster::Node& voter = cluster.get_node(cluster.follower_id);
  const SimulatedDisk::Files old_files = voter.disk.get_files();
  bool has_voted = false;
  voter.observe_message = [&](const Bytes& encoding) {
    const PeerMessage message = decode_peer_message(encoding).value();
    const auto* reply = std::get_if<VoteReply>(&message.body);
    has_voted = has_voted || (reply != nullptr && reply->is_granted && !reply->is_pre_vote);
  };
  ASSERT_TRUE(cluster.run_until([&] { return has_voted; }, 1s));
  cluster.get_node(candidate_id).inbox.clear();
  cluster.restart_with_files(cluster.follower_id, old_files);
  cluster.expect_follower_to_await(cluster.leader_id);
}

/// The follower's files are saved, and it later returns to them.
struct RevertedFollower : ThreeVoters {
  /// Afterwards only the follower and the dead leader hold the latest entries.
  void commit_without_other_voter() {
    stop_node(other_id);
    run_for(commit_duration);
    stop_node(leader_id);
    stop_node(follower_id);
  }

  void expect_no_progress_without_leader() {
    start_node(other_id);
    expect_follower_to_await(leader_id);
    EXPECT_FALSE(is_caught_up(other_id));
    start_node(leader_id);
    EXPECT_TRUE(wait_for_progress({1, 2, 3}, 1s));
  }

  static constexpr Duration commit_duration = 500ms;
  Node& follower = get_node(follower_id);
  SimulatedDisk::Files files = follower.disk.get_files();
};

/// Whether the wall clock is corrected after the revert.
class LostTime : public testing::TestWithParam<bool> {
 protected:
  void revert_clocks() {
    cluster.follower.lost_time = RevertedFollower::commit_duration;
    cluster.follower.wall_clock_offset = GetParam() ? cluster.follower.lost_time : 0s;
  }

  RevertedFollower cluster;
};

TEST_P(LostTime, of_a_stopped_process_awaits_all_voters) {
  cluster.commit_without_other_voter();
  revert_clocks();
  cluster.restart_with_files(cluster.follower_id, cluster.files);
  cluster.expect_no_progress_without_leader();
}

TEST_P(LostTime, of_a_running_process_awaits_all_voters) {
  // The first process is the snapshot, and a restart stands for its continuation.
  const SimulatedDisk disk = cluster.follower.disk;
  std::unique_ptr<Consensus> process = std::move(cluster.follower.consensus);
  const std::pair state(cluster.follower.applied_count, cluster.follower.state_hash);
  cluster.start_node(cluster.follower_id);
  ASSERT_TRUE(cluster.wait_for_progress({cluster.follower_id}, 100ms));
  cluster.commit_without_other_voter();
  revert_clocks();
  cluster.follower.disk = disk;
  cluster.follower.consensus = std::move(process);
  cluster.follower.history_size_at_start = 0;
  cluster.follower.inbox.clear();
  std::tie(cluster.follower.applied_count, cluster.follower.state_hash) = state;
  cluster.expect_no_progress_without_leader();
}

INSTANTIATE_TEST_SUITE_P(All, LostTime, testing::Bool());

TEST(WallClockStep, beside_a_dead_voter_costs_no_election) {
  for (const std::uint64_t seed : get_seed_range(30)) {
    ThreeVoters cluster(seed);
    cluster.stop_node(cluster.other_id);
    const std::vector<NodeId> ids{cluster.leader_id, cluster.follower_id};
    const Term term = cluster.get_node(cluster.leader_id).consensus->get_status().term;
    const Duration step = seed % 2 == 0 ? Duration(1h) : -10s;
    cluster.get_node(cluster.leader_id).wall_clock_offset = seed % 3 == 0 ? 0s : step;
    cluster.get_node(cluster.follower_id).wall_clock_offset = seed % 3 == 1 ? 0s : step;
    ASSERT_TRUE(cluster.wait_for_progress(ids, 4 * tick_period)) << "seed=" << seed;
    EXPECT_EQ(cluster.get_node(cluster.leader_id).consensus->get_status().term, term);
  }
}

TEST(WallClockStep, during_a_partition_beside_a_dead_voter_is_refuted_afterwards) {
  ThreeVoters cluster;
  cluster.stop_node(cluster.other_id);
  cluster.isolate_node(cluster.follower_id);
  cluster.get_node(cluster.follower_id).wall_clock_offset = 1h;
  cluster.run_for(5s);
  cluster.network = {};
  EXPECT_TRUE(cluster.wait_for_progress({cluster.leader_id, cluster.follower_id}, 1s));
}

TEST(WallClockStep, is_refuted_by_a_new_voter_whose_first_clock_exchange_was_lost) {
  ThreeVoters cluster;
  cluster.start_node(4);
  cluster.network.blocked_links.insert({cluster.follower_id, 4});
  ASSERT_TRUE(cluster.add_member(TestCluster::make_member(4, true), 1s));
  ASSERT_TRUE(cluster.remove_member(cluster.other_id, 1s));
  cluster.run_for(10ms);
  cluster.network = {};
  cluster.run_for(100ms);
  cluster.stop_node(cluster.other_id);
  cluster.stop_node(cluster.leader_id);
  cluster.get_node(cluster.follower_id).wall_clock_offset = 1h;
  EXPECT_TRUE(cluster.wait_for_progress({cluster.follower_id, 4}, 1s));
}

TEST(WallClockStep, is_refuted_by_a_voter_that_has_just_joined) {
  for (const std::uint64_t seed : get_seed_range(10)) {
    ThreeVoters cluster(seed);
    cluster.start_node(4);
    ASSERT_TRUE(cluster.add_member(TestCluster::make_member(4, true), 1s));
    ASSERT_TRUE(cluster.remove_member(cluster.other_id, 1s));
    cluster.run_for(10ms);
    cluster.stop_node(cluster.other_id);
    cluster.stop_node(cluster.leader_id);
    cluster.get_node(cluster.follower_id).wall_clock_offset = 1h;
    ASSERT_TRUE(cluster.wait_for_progress({cluster.follower_id, 4}, 1s)) << "seed=" << seed;
  }
}

}  // namespace
}  // namespace twinrender
