// Old directories, old processes and restores, none of which may replace committed entries.
#include <gmock/gmock.h>

#include "consensus/recover_nodes.h"
#include "consensus/test_cluster.h"
#include "logic/consensus/log_store.h"
#include "logic/consensus/lost_time_detector.h"
#include "logic/consensus/membership.h"
#include "protocol/errors.h"
#include "protocol/wire.h"

namespace twinrender {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr Duration snapshot_age = LostTimeDetector::inactivity_max + 100ms;

LogPosition load_last_position(SimulatedDisk::Files files) {
  SimulatedDisk disk([] { return TimePoint{}; }, 1);
  disk.restore_files(std::move(files));
  return LogStore(disk).get_log().get_last_position();
}

/// Two histories that continue one cold copy with equal terms.
struct ForkedClusters {
  ForkedClusters(Duration abandoned_duration, Duration restored_duration) {
    restored.run_for(1s);
    abandoned.run_for(1s);
    abandoned.random.discard(1);
    abandoned.restart_all_nodes();
    restored.restart_all_nodes();
    abandoned.run_for(abandoned_duration);
    restored.run_for(restored_duration);
  }

  TestCluster restored{{}};
  TestCluster abandoned{{}};
};

TEST(Fork, abandoned_directory_is_refused_and_kept_whatever_its_length_and_term) {
  for (const auto& [abandoned_duration, restored_duration] : {std::pair(9s, 1s), {1s, 9s}, {1s, 1s}}) {
    for (const int extra_reboot_count : {0, 12}) {
      ForkedClusters clusters(abandoned_duration, restored_duration);
      for (int count = 0; count < extra_reboot_count; ++count) {
        clusters.abandoned.restart_all_nodes();
        ASSERT_TRUE(clusters.abandoned.wait_for_progress({1, 2, 3}, 1s));
      }
      TestCluster& cluster = clusters.restored;
      const SimulatedDisk::Files files = clusters.abandoned.get_node(1).disk.get_files();
      cluster.restart_with_foreign_files(1, files);
      cluster.start_node(2);
      cluster.run_for(1s);
      EXPECT_THAT(cluster.get_node(1).refusal, HasSubstr("the log has forked"));
      EXPECT_EQ(load_last_position(cluster.get_node(1).disk.get_files()), load_last_position(files));
      EXPECT_TRUE(cluster.wait_for_progress({2, 3}, 1s));
    }
  }
}

TEST(Fork, running_node_of_the_abandoned_history_deposes_no_leader) {
  ForkedClusters clusters(1s, 9s);
  clusters.abandoned.restart_all_nodes();
  clusters.abandoned.run_for(1s);
  TestCluster& cluster = clusters.restored;
  const NodeId leader_id = cluster.get_leader_id();
  const NodeId sender_id = leader_id % 3 + 1;
  Bytes encoding;
  clusters.abandoned.get_node(sender_id).observe_message = [&](const Bytes& sent) { encoding = sent; };
  clusters.abandoned.run_for(100ms);
  PeerMessage message = decode_peer_message(encoding).value();
  message.body = AppendReply{};
  message.generation = {};
  Consensus& leader = *cluster.get_node(leader_id).consensus;
  const Term term = leader.get_status().term;
  ASSERT_GT(message.term, term);
  leader.handle_message(cluster.get_time(), sender_id, encode_message(message));
  EXPECT_EQ(leader.get_status().term, term);
}

TEST(Fork, empty_voter_does_not_choose_between_two_histories) {
  ForkedClusters clusters(9s, 1s);
  TestCluster& cluster = clusters.restored;
  const SimulatedDisk::Files restored_files = cluster.get_node(1).disk.get_files();
  cluster.restart_with_foreign_files(1, clusters.abandoned.get_node(1).disk.get_files());
  cluster.restart_with_files(2, {});
  cluster.run_for(3s);
  EXPECT_EQ(cluster.get_leader_id(), 0);
  EXPECT_THAT(cluster.get_node(3).consensus->get_diagnostics(cluster.get_time()).forked_peer_ids, ElementsAre(1));
  cluster.restart_with_files(1, restored_files);
  EXPECT_TRUE(cluster.wait_for_progress({1, 2, 3}, 2s));
}

/// Returns the voters that two quorums share to memory snapshots with running clocks. That is one more than four or
/// more voters tolerate. The last voters lack the commits since, and it isolates their other holders.
void revert_shared_voters(TestCluster& cluster, Duration age, const std::function<void()>& run_after_snapshot = [] {}) {
  const NodeId voter_count = count_voters(cluster.get_node(1).settings.seed_members);
  const NodeId quorum_size = get_quorum_size(voter_count);
  cluster.run_for(2s);
  for (NodeId id = quorum_size + 1; id <= voter_count; ++id) {
    cluster.isolate_node(id);
  }
  std::vector<MemorySnapshot> snapshots;
  for (NodeId id = 1; id <= 2 * quorum_size - voter_count; ++id) {
    snapshots.push_back(cluster.take_memory_snapshot(id));
  }
  run_after_snapshot();
  cluster.run_for(age);
  cluster.network = {};
  for (NodeId id = snapshots.size() + 1; id <= quorum_size; ++id) {
    cluster.isolate_node(id);
  }
  for (const MemorySnapshot& snapshot : snapshots) {
    cluster.restore_memory_snapshot(snapshot);
    cluster.get_node(snapshot.process.settings.node_id).inbox.clear();
  }
}

TEST(RevertedVoter, with_running_clocks_awaits_the_other_holders_of_its_commits) {
  for (const NodeId voter_count : {3, 4, 5, 6}) {
    TestCluster cluster({.voter_count = voter_count, .records_calls = true});
    revert_shared_voters(cluster, snapshot_age);
    cluster.run_for(3s);
    EXPECT_EQ(cluster.get_leader_id(), 0);
    cluster.network = {};
    EXPECT_TRUE(cluster.wait_for_progress(cluster.get_node_ids(), 1s));
  }
}

TEST(RevertedVoter, awaits_the_other_holders_of_commits_that_only_a_learner_reports) {
  for (const Duration age : {Duration(1s), snapshot_age}) {
    TestCluster cluster({.learner_count = 1, .records_calls = true});
    revert_shared_voters(cluster, age);
    cluster.start_node(1);
    // The learner's reply arrives before the one that completes the majority.
    cluster.network.added_delays[{3, 1}] = 10ms;
    cluster.run_for(3s);
    EXPECT_EQ(cluster.get_leader_id(), 0);
    cluster.network = {};
    EXPECT_TRUE(cluster.wait_for_progress(cluster.get_node_ids(), 1s));
  }
}

TEST(RevertedVoter, copies_the_commits_of_a_holder_that_has_rebooted) {
  TestCluster cluster({.records_calls = true});
  revert_shared_voters(cluster, 1s);
  cluster.start_node(1);
  cluster.start_node(2);
  // The holder's reply arrives before the one that completes the majority.
  cluster.network = {.blocked_links = {{1, 3}, {3, 1}, {2, 3}, {3, 2}}};
  cluster.run_for(200ms);
  cluster.network = {.blocked_links = {{2, 3}, {3, 2}}};
  cluster.run_for(1s);
  cluster.network = {};
  EXPECT_TRUE(cluster.wait_for_progress({1, 2, 3}, 2s));
}

TEST(RevertedVoter, is_not_confirmed_by_a_voter_that_lost_as_much_time_just_before) {
  constexpr Duration lost_time = 300ms;
  // The phases span the interval at which voters measure each other's clocks.
  for (Duration phase = 0ms; phase < 1s; phase += 250ms) {
    TestCluster cluster({});
    const auto rewind_clock = [&](NodeId id) {
      cluster.get_node(id).lost_time += lost_time;
      cluster.get_node(id).wall_clock_offset += lost_time;
    };
    cluster.run_for(2s + phase);
    const NodeId holder_id = cluster.get_leader_id();
    const NodeId lagging_id = holder_id % 3 + 1;
    const NodeId reverted_id = lagging_id % 3 + 1;
    rewind_clock(lagging_id);
    cluster.start_node(lagging_id);
    ASSERT_TRUE(cluster.wait_for_progress({lagging_id}, 1s));
    cluster.isolate_node(lagging_id);
    TestCluster::Node& node = cluster.get_node(reverted_id);
    const SimulatedDisk::Files files = node.disk.get_files();
    cluster.run_for(lost_time);
    cluster.network = {};
    cluster.isolate_node(holder_id);
    rewind_clock(reverted_id);
    cluster.restart_with_files(reverted_id, files);
    cluster.run_for(2s);
    EXPECT_EQ(cluster.get_leader_id(), 0);
  }
}

// The edges report commits that no node has.
TEST(RevertedVoter, commits_nothing_after_a_short_pause_if_an_edge_reports_a_later_commit) {
  for (const bool is_leader : {false, true}) {
    TestCluster cluster({});
    cluster.reports_edge_position = true;
    cluster.run_for(2s);
    const NodeId leader_id = cluster.get_leader_id();
    const NodeId follower_id = leader_id % 3 + 1;
    cluster.pause_node(is_leader ? leader_id : follower_id, 1s);
    cluster.stop_node(is_leader ? follower_id : leader_id);
    cluster.run_for(500ms);
    cluster.acknowledged_position.index += 30;
    const Consensus& lagging = *cluster.get_node(follower_id % 3 + 1).consensus;
    const LogIndex last_index = lagging.get_status().last_index;
    cluster.run_for(3s);
    EXPECT_EQ(lagging.get_status().last_index, last_index);
    EXPECT_EQ(cluster.get_leader_id(), 0);
  }
}

TEST(RevertedVoter, recovers_reported_commits_from_a_holder_that_takes_the_gate) {
  TestCluster cluster({.records_calls = true});
  revert_shared_voters(cluster, 1s);
  // With a young snapshot, node 1 takes no gate, and only its ResumptionCheck prevents an election.
  cluster.reports_edge_position = true;
  cluster.pause_node(2, 3s);
  cluster.run_for(2900ms);
  EXPECT_EQ(cluster.get_leader_id(), 0);
  EXPECT_THAT(cluster.get_node(1).consensus->get_awaited_voter_ids(), ElementsAre(2));
  cluster.network = {};
  ASSERT_TRUE(cluster.wait_for_progress({1, 2, 3}, 2s));
  EXPECT_THAT(cluster.get_node(1).consensus->get_awaited_voter_ids(), ElementsAre());
}

TEST(PausedVoter, resumes_beside_a_dead_voter_and_silent_edges) {
  TestCluster cluster({});
  cluster.run_for(2s);
  cluster.stop_node(3);
  for (const bool is_leader : {false, true}) {
    ASSERT_TRUE(cluster.wait_for_progress({1, 2}, 1s));
    cluster.pause_node(is_leader ? cluster.get_leader_id() : 3 - cluster.get_leader_id(), 1s);
    cluster.run_for(1s);
    EXPECT_TRUE(cluster.wait_for_progress({1, 2}, 600ms));
  }
}

TEST(RevertedVoter, remains_unconfirmed_after_a_restart) {
  TestCluster cluster({.records_calls = true});
  revert_shared_voters(cluster, snapshot_age);
  cluster.run_for(1s);
  cluster.start_node(1);
  cluster.run_for(3s);
  EXPECT_EQ(cluster.get_leader_id(), 0);
}

TEST(InactiveVoter, of_three_awaits_a_dead_one) {
  TestCluster cluster({});
  cluster.run_for(2s);
  cluster.pause_node(1, snapshot_age);
  cluster.stop_node(2);
  cluster.run_for(snapshot_age + 2s);
  EXPECT_THAT(cluster.get_node(1).consensus->get_awaited_voter_ids(), ElementsAre(2));
  cluster.start_node(2);
  EXPECT_TRUE(cluster.wait_for_progress({1, 2, 3}, 1s));
}

TEST(RevertedVoter, long_isolation_is_no_pause) {
  TestCluster cluster({});
  cluster.run_for(2s);
  cluster.stop_node(2);
  cluster.isolate_node(1);
  cluster.run_for(30s);
  cluster.network = {};
  EXPECT_TRUE(cluster.wait_for_progress({1, 3}, 1s));
}

TEST(Fork, only_holder_of_lost_commits_keeps_them_through_restarts) {
  TestCluster cluster({.records_calls = true});
  revert_shared_voters(cluster, 1s);
  for (const NodeId id : {1, 2, 3}) {
    cluster.get_node(id).has_foreign_data = true;
  }
  cluster.run_for(1s);
  TestCluster::Node& holder = cluster.get_node(2);
  const LogPosition last_position = load_last_position(holder.disk.get_files());
  cluster.network = {};
  for (int start_count = 0; start_count < 3; ++start_count) {
    cluster.run_for(5s);
    EXPECT_THAT(std::exchange(holder.refusal, {}), HasSubstr("the log has forked"));
    EXPECT_EQ(load_last_position(holder.disk.get_files()), last_position);
    cluster.start_node(2);
  }
}

TEST(RevertedVoter, holder_of_commits_that_no_edge_received_rejoins) {
  TestCluster cluster({.records_calls = true});
  for (const NodeId id : {1, 2, 3}) {
    // The entries that such a node applies count as not acknowledged.
    cluster.get_node(id).has_foreign_data = true;
  }
  revert_shared_voters(cluster, snapshot_age);
  cluster.run_for(2s);
  cluster.network = {};
  cluster.run_for(3s);
  EXPECT_EQ(cluster.get_node(2).refusal, "");
  EXPECT_TRUE(cluster.is_caught_up(2));
  EXPECT_NE(cluster.get_leader_id(), 0);
}

TEST(Fork, holder_rejoins_only_if_its_lost_commits_are_barriers) {
  for (const bool has_lost_commands : {false, true}) {
    TestCluster cluster({.snapshot_interval_entry_count = 3000, .records_calls = true});
    for (const NodeId id : {1, 2, 3}) {
      // The entries that such a node applies count as not acknowledged.
      cluster.get_node(id).has_foreign_data = true;
    }
    revert_shared_voters(cluster, 1s, [&] {
      cluster.submits_entries = has_lost_commands;
      cluster.run_for(1s);
      cluster.submits_entries = false;
      cluster.get_node(cluster.get_leader_id()).consensus->transfer_leadership(cluster.get_time());
    });
    cluster.submits_entries = true;
    cluster.run_for(2s);
    ASSERT_NE(cluster.get_leader_id(), 0);
    const LogIndex index = cluster.get_node(3).consensus->get_status().applied_index;
    const TestCluster::Node& holder = cluster.get_node(2);
    const LogIndex holder_index = holder.consensus->get_status().last_index;
    cluster.network = {};
    cluster.run_for(3s);
    if (has_lost_commands) {
      EXPECT_THAT(holder.refusal, HasSubstr("the log has forked"));
      EXPECT_EQ(load_last_position(holder.disk.get_files()).index, holder_index - 1);
    } else {
      ASSERT_TRUE(cluster.is_caught_up(2)) << holder.refusal;
      cluster.start_node(2);
      cluster.get_node(2).history_size_at_start = 0;
      cluster.run_for(1s);
      ASSERT_TRUE(cluster.is_caught_up(2)) << holder.refusal;
      EXPECT_GT(holder.consensus->get_status().applied_index, index);
    }
  }
}

TEST(ReplacedVoter, acknowledgements_of_its_earlier_process_commit_nothing) {
  TestCluster cluster({});
  cluster.run_for(1s);
  const NodeId leader_id = cluster.get_leader_id();
  const NodeId follower_id = leader_id % 3 + 1;
  Bytes old_encoding;
  cluster.get_node(follower_id).observe_message = [&](const Bytes& encoding) { old_encoding = encoding; };
  cluster.run_for(100ms);
  cluster.get_node(follower_id).observe_message = nullptr;
  cluster.restart_with_files(follower_id, {});
  ASSERT_TRUE(cluster.wait_for_progress({1, 2, 3}, 1s));
  cluster.isolate_node(leader_id);
  cluster.run_for(50ms);
  Consensus& leader = *cluster.get_node(leader_id).consensus;
  const ConsensusStatus status = leader.get_status();
  ASSERT_TRUE(status.is_ready_leader);
  PeerMessage message = decode_peer_message(old_encoding).value();
  message.body = AppendReply{.last_index = status.last_index};
  leader.handle_message(cluster.get_time(), follower_id, encode_message(message));
  EXPECT_EQ(leader.get_status().applied_index, status.applied_index);
}

TEST(RemovedVoter, forms_no_majority_with_an_old_disk) {
  TestCluster cluster({.voter_count = 2});
  cluster.run_for(1s);
  const SimulatedDisk::Files old_files = cluster.get_node(1).disk.get_files();
  ASSERT_TRUE(cluster.remove_member(2, 2s));
  cluster.stop_node(2);
  for (const NodeId id : {1, 3, 4}) {
    cluster.get_node(id).settings.seed_members = {TestCluster::make_member(1, true), TestCluster::make_member(3, true),
                                                  TestCluster::make_member(4, true)};
  }
  cluster.start_node(3);
  cluster.start_node(4);
  for (const NodeId id : {3, 4}) {
    ASSERT_TRUE(cluster.add_member(TestCluster::make_member(id, true), 2s));
  }
  cluster.isolate_node(3);
  cluster.isolate_node(4);
  cluster.get_node(2).has_foreign_data = true;
  cluster.start_node(2);
  cluster.get_node(2).history_size_at_start = 0;
  cluster.restart_with_files(1, old_files);
  cluster.run_for(3s);
  EXPECT_EQ(cluster.get_leader_id(), 0);
  EXPECT_THAT(cluster.get_node(1).consensus->get_awaited_voter_ids(), ElementsAre(3, 4));
  cluster.network = {};
  EXPECT_TRUE(cluster.wait_for_progress({1, 3, 4}, 2s));
}

/// A single voter that has just been killed.
class SoleVoterDisk : public testing::Test {
 protected:
  SoleVoterDisk() {
    cluster.run_for(2s);
    old_files = node.disk.get_files();
    cluster.run_for(1s);
    cluster.stop_node(1);
    files = node.disk.get_files();
  }

  void run_with_files(const SimulatedDisk::Files& start_files) {
    cluster.restart_with_files(1, start_files);
    cluster.run_for(1s);
  }

  Bytes& get_last_segment() { return files.at(format_segment_name(2)); }

  /// Appends a page of zeros, and the entry that follows the missing one.
  void append_record_after_gap(bool is_missing_entry_committed) {
    const auto [term, index] = load_last_position(files);
    get_last_segment().resize(get_last_segment().size() + 4096);
    const EntryRecord record{{term, index + 1}, is_missing_entry_committed ? index + 1 : index, {term}};
    const SegmentKey key = decode_segment(2, get_last_segment()).key;
    std::ranges::copy(encode_log_record(2, record, key, get_last_segment().size()),
                      std::back_inserter(get_last_segment()));
    node.record.reboot_machine();
  }

  TestCluster cluster{{.voter_count = 1, .keeps_records = true}};
  TestCluster::Node& node = cluster.get_node(1);
  SimulatedDisk::Files old_files;
  SimulatedDisk::Files files;
};

TEST_F(SoleVoterDisk, is_refused_without_any_record_of_its_last_segment) {
  node.record.reboot_machine();
  for (const std::size_t size : {0, 4096}) {
    get_last_segment().assign(size, 0xA5);
    EXPECT_THROW(run_with_files(files), DiskError);
  }
}

TEST_F(SoleVoterDisk, is_accepted_with_a_gap_among_unsynced_records) {
  append_record_after_gap(false);
  run_with_files(files);
  EXPECT_TRUE(cluster.wait_for_progress({1}, 1s));
  cluster.start_node(1);
  EXPECT_TRUE(cluster.wait_for_progress({1}, 1s));
}

TEST_F(SoleVoterDisk, is_refused_with_a_gap_among_committed_records) {
  append_record_after_gap(true);
  EXPECT_THROW(run_with_files(files), DiskError);

  EXPECT_EQ(recover_nodes(cluster, {{1}}).value().loss_reasons.size(), 1);
  cluster.start_node(1);
  EXPECT_TRUE(cluster.wait_for_progress({1}, 1s));
}

TEST_F(SoleVoterDisk, is_refused_at_every_start_if_it_is_behind_its_record) {
  get_last_segment().resize(get_last_segment().size() - 100);
  for (const SimulatedDisk::Files& start_files : {old_files, old_files, files}) {
    EXPECT_THAT([&] { run_with_files(start_files); }, ThrowsMessage<InputError>(HasSubstr("`recover`")));
  }
  node.disk.restore_files(old_files);
  ASSERT_TRUE(recover_nodes(cluster, {{1}}));
  cluster.restart_with_foreign_files(1, node.disk.get_files());
  node.history_size_at_start = 0;
  cluster.run_for(1s);
  EXPECT_EQ(cluster.get_leader_id(), 1);
}

TEST(SoleVoter, empty_disk_continues_from_its_learner_only_if_the_operator_accepts_that) {
  TestCluster cluster({.voter_count = 1, .learner_count = 1});
  cluster.run_for(3s);
  cluster.restart_with_files(1, {});
  EXPECT_THAT([&] { cluster.run_for(1s); }, ThrowsMessage<InputError>(HasSubstr("`recover`")));
  EXPECT_EQ(recover_nodes(cluster, {{1, 2}}).value().loss_reasons.size(), 1);
  cluster.restart_all_nodes();
  EXPECT_TRUE(cluster.wait_for_progress({1, 2}, 1s));
}

TEST(SoleVoter, awaits_a_configured_learner_after_a_start_and_not_after_a_pause) {
  TestCluster cluster({.voter_count = 1, .learner_count = 1, .keeps_records = true});
  cluster.run_for(2s);
  cluster.stop_node(2);
  cluster.pause_node(1, 10s);
  cluster.run_for(10s);
  EXPECT_TRUE(cluster.wait_for_progress({1}, 1s));
  cluster.stop_node(1);
  cluster.run_for(10s);
  // The directory could date from before the learner's promotion.
  cluster.start_node(1);
  cluster.run_for(1s);
  EXPECT_THAT(cluster.get_node(1).consensus->get_awaited_voter_ids(), ElementsAre(2));
  cluster.get_node(1).settings.seed_members.pop_back();
  cluster.start_node(1);
  EXPECT_TRUE(cluster.wait_for_progress({1}, 1s));
}

TEST(Election, completes_if_the_voter_with_the_shorter_log_is_several_terms_ahead) {
  TestCluster cluster({});
  cluster.run_for(1s);
  const NodeId leader_id = cluster.get_leader_id();
  const NodeId lagging_id = leader_id % 3 + 1;
  cluster.isolate_node(lagging_id);
  cluster.run_for(400ms);
  cluster.stop_node(leader_id);
  Consensus& lagging = *cluster.get_node(lagging_id).consensus;
  const ConsensusStatus status = lagging.get_status();
  lagging.handle_message(cluster.get_time(), leader_id,
                         encode_message(PeerMessage{"", status.term + 3, VoteRequest{}, status.cluster_id}));
  ASSERT_EQ(lagging.get_status().term, status.term + 3);
  cluster.network = {};
  EXPECT_TRUE(cluster.wait_for_progress({lagging_id, lagging_id % 3 + 1}, 500ms));
}

}  // namespace
}  // namespace twinrender
