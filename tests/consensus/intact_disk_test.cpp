#include <fmt/core.h>
#include <gmock/gmock.h>
#include <unistd.h>

#include <filesystem>

#include "consensus/seed_range.h"
#include "consensus/test_cluster.h"
#include "logic/consensus/peer_messages.h"
#include "logic/consensus/storage_format.h"
#include "runtime/shared_memory_disk_record.h"

namespace twinrender {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;

/// Three voters whose processes can be killed without a reboot.
struct KillableCluster : TestCluster {
  explicit KillableCluster(std::uint64_t seed = 1) : TestCluster({.seed = seed, .keeps_records = true}) {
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

TEST(IntactDisk, majority_restarts_with_writes_in_flight_while_a_voter_is_dead) {
  for (const std::uint64_t seed : get_seed_range(200)) {
    KillableCluster cluster(seed);
    for (const NodeId id : {1, 2, 3}) {
      cluster.get_node(id).disk.set_latency(10ms, 30ms);
    }
    cluster.stop_node(cluster.other_id);
    cluster.run_for(200ms);
    cluster.start_node(cluster.follower_id);
    cluster.start_node(cluster.leader_id);
    ASSERT_TRUE(cluster.wait_for_progress({cluster.follower_id, cluster.leader_id}, 1s)) << "seed=" << seed;
    EXPECT_EQ(cluster.get_diagnostics(cluster.follower_id).gate_passage, GatePassage::intact_disk);
  }
}

TEST(IntactDisk, restarted_follower_replaces_a_dead_leader_within_the_prediction) {
  KillableCluster cluster;
  cluster.stop_node(cluster.follower_id);
  cluster.run_for(2s);
  cluster.start_node(cluster.follower_id);
  cluster.stop_node(cluster.leader_id);
  EXPECT_TRUE(cluster.wait_for_progress({cluster.follower_id, cluster.other_id}, 400ms));
}

TEST(IntactDisk, reboot_takes_the_full_gate) {
  KillableCluster cluster;
  cluster.stop_node(cluster.leader_id);
  cluster.get_node(cluster.follower_id).record.reboot_machine();
  cluster.start_node(cluster.follower_id);
  cluster.expect_follower_to_await(cluster.leader_id);
}

TEST(IntactDisk, old_or_empty_disk_takes_the_full_gate_also_at_its_second_start) {
  for (const bool is_empty : {false, true}) {
    KillableCluster cluster;
    const SimulatedDisk::Files old_files = cluster.get_node(cluster.follower_id).disk.get_files();
    cluster.run_for(40ms);
    cluster.stop_node(cluster.leader_id);
    cluster.restart_with_files(cluster.follower_id, is_empty ? SimulatedDisk::Files{} : old_files);
    cluster.expect_follower_to_await(cluster.leader_id);
    cluster.start_node(cluster.follower_id);
    cluster.expect_follower_to_await(cluster.leader_id);
  }
}

TEST(IntactDisk, corrupt_segment_takes_the_full_gate) {
  KillableCluster cluster;
  cluster.stop_node(cluster.leader_id);
  cluster.restart_follower_with_corrupt_segment();
  cluster.expect_follower_to_await(cluster.leader_id);
}

TEST(IntactDisk, corrupt_segment_whose_entries_were_copied_again_needs_no_dead_voter) {
  KillableCluster cluster;
  cluster.restart_follower_with_corrupt_segment();
  ASSERT_TRUE(cluster.wait_for_progress({cluster.follower_id}, 1s));
  cluster.stop_node(cluster.leader_id);
  cluster.start_node(cluster.follower_id);
  ASSERT_THAT(cluster.get_diagnostics(cluster.follower_id).damaged_files, testing::SizeIs(1));
  EXPECT_TRUE(cluster.wait_for_progress({cluster.follower_id, cluster.other_id}, 400ms));
}

TEST(IntactDisk, disk_that_lacks_only_the_term_of_a_vote_takes_the_full_gate) {
  KillableCluster cluster;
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

/// The follower's files and record are saved, and it later returns to them.
struct StaleRecordCluster : KillableCluster {
  void run_follower_elsewhere() {
    follower.record.reboot_machine();
    start_node(follower_id);
    ASSERT_TRUE(wait_for_progress({follower_id}, 1s));
  }

  /// Afterwards only the follower and the dead leader hold the latest entries.
  void commit_without_other_voter() {
    stop_node(other_id);
    run_for(commit_duration);
    stop_node(leader_id);
    stop_node(follower_id);
  }

  void restart_with_stale_record() {
    follower.record = record;
    restart_with_files(follower_id, files);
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
  SimulatedIntactDiskRecord record = follower.record;
};

TEST(StaleRecord, is_refused_after_a_run_on_another_machine) {
  StaleRecordCluster cluster;
  cluster.run_follower_elsewhere();
  cluster.commit_without_other_voter();
  cluster.restart_with_stale_record();
  cluster.expect_no_progress_without_leader();
}

TEST(StaleRecord, is_refused_by_a_voter_that_has_rebooted_since) {
  StaleRecordCluster cluster;
  cluster.run_follower_elsewhere();
  cluster.get_node(cluster.other_id).record.reboot_machine();
  cluster.start_node(cluster.other_id);
  ASSERT_TRUE(cluster.wait_for_progress({cluster.other_id}, 1s));
  cluster.commit_without_other_voter();
  cluster.restart_with_stale_record();
  cluster.expect_no_progress_without_leader();
}

TEST(StaleRecord, is_not_confirmed_by_a_peers_after_all_voters_ran_as_another_user) {
  StaleRecordCluster cluster;
  const SimulatedIntactDiskRecord other_record = cluster.get_node(cluster.other_id).record;
  for (const NodeId id : {1, 2, 3}) {
    cluster.get_node(id).record.reboot_machine();
  }
  cluster.restart_all_nodes();
  ASSERT_TRUE(cluster.wait_for_progress({1, 2, 3}, 1s));
  cluster.commit_without_other_voter();
  cluster.get_node(cluster.other_id).record = other_record;
  cluster.restart_with_stale_record();
  cluster.expect_no_progress_without_leader();
}

/// Whether the wall clock is corrected after the revert.
class MemorySnapshot : public testing::TestWithParam<bool> {
 protected:
  void revert_clocks() {
    cluster.follower.lost_time = StaleRecordCluster::commit_duration;
    cluster.follower.wall_clock_offset = GetParam() ? cluster.follower.lost_time : 0s;
  }

  StaleRecordCluster cluster;
};

TEST_P(MemorySnapshot, of_a_stopped_process_takes_the_full_gate) {
  cluster.commit_without_other_voter();
  revert_clocks();
  cluster.restart_with_stale_record();
  cluster.expect_no_progress_without_leader();
}

TEST_P(MemorySnapshot, of_a_running_process_takes_the_full_gate) {
  // The first process is the snapshot, and an intact restart stands for its continuation.
  const SimulatedDisk disk = cluster.follower.disk;
  std::unique_ptr<Consensus> process = std::move(cluster.follower.consensus);
  const std::pair state(cluster.follower.applied_count, cluster.follower.state_hash);
  cluster.start_node(cluster.follower_id);
  cluster.commit_without_other_voter();
  revert_clocks();
  cluster.follower.disk = disk;
  cluster.follower.record = cluster.record;
  cluster.follower.consensus = std::move(process);
  cluster.follower.history_size_at_start = 0;
  cluster.follower.inbox.clear();
  std::tie(cluster.follower.applied_count, cluster.follower.state_hash) = state;
  cluster.expect_no_progress_without_leader();
}

INSTANTIATE_TEST_SUITE_P(All, MemorySnapshot, testing::Bool());

TEST(WallClockStep, beside_a_dead_voter_costs_no_election_and_no_later_intact_restart) {
  for (const std::uint64_t seed : get_seed_range(30)) {
    KillableCluster cluster(seed);
    cluster.stop_node(cluster.other_id);
    const std::vector<NodeId> ids{cluster.leader_id, cluster.follower_id};
    const Term term = cluster.get_node(cluster.leader_id).consensus->get_status().term;
    const Duration step = seed % 2 == 0 ? Duration(1h) : -10s;
    cluster.get_node(cluster.leader_id).wall_clock_offset = seed % 3 == 0 ? 0s : step;
    cluster.get_node(cluster.follower_id).wall_clock_offset = seed % 3 == 1 ? 0s : step;
    ASSERT_TRUE(cluster.wait_for_progress(ids, 4 * tick_period)) << "seed=" << seed;
    EXPECT_EQ(cluster.get_node(cluster.leader_id).consensus->get_status().term, term);
    cluster.start_node(cluster.leader_id);
    cluster.start_node(cluster.follower_id);
    ASSERT_TRUE(cluster.wait_for_progress(ids, 400ms)) << "seed=" << seed;
  }
}

TEST(WallClockStep, during_a_partition_beside_a_dead_voter_is_refuted_afterwards) {
  KillableCluster cluster;
  cluster.stop_node(cluster.other_id);
  cluster.isolate_node(cluster.follower_id);
  cluster.get_node(cluster.follower_id).wall_clock_offset = 1h;
  cluster.run_for(5s);
  cluster.network = {};
  EXPECT_TRUE(cluster.wait_for_progress({cluster.leader_id, cluster.follower_id}, 1s));
}

TEST(WallClockStep, while_the_process_is_stopped_is_refuted_beside_a_dead_voter) {
  for (const Duration step : {Duration(1s), Duration(-1h)}) {
    KillableCluster cluster;
    cluster.stop_node(cluster.other_id);
    cluster.stop_node(cluster.follower_id);
    cluster.run_for(1s);
    cluster.get_node(cluster.follower_id).wall_clock_offset = step;
    cluster.start_node(cluster.follower_id);
    EXPECT_TRUE(cluster.wait_for_progress({cluster.leader_id, cluster.follower_id}, 1s));
  }
}

TEST(WallClockStep, is_refuted_by_a_new_voter_whose_first_clock_exchange_was_lost) {
  KillableCluster cluster;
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
    KillableCluster cluster(seed);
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

class SharedMemoryRecord : public testing::Test {
 protected:
  SharedMemoryRecord() { fs::create_directories(data_directory); }
  void TearDown() override { fs::remove_all(parent_directory); }

  static void ignore_warning(const std::string& /*cause*/) {}
  SharedMemoryDiskRecord open_record() { return {data_directory, ignore_warning, parent_directory}; }
  bool is_confirmed(const DiskState& loaded) {
    const std::optional<RecordContents> contents = open_record().load_contents(loaded);
    return contents && loaded.covers_state(contents->disk_state) && contents->freshness.generation.number == 9;
  }

  const fs::path parent_directory = fs::temp_directory_path() / fmt::format("twinrender-record-test-{}", ::getpid());
  const fs::path data_directory = parent_directory / "data";
  const fs::path record_directory = parent_directory / fmt::format("twinrender-{}", ::geteuid());
  const DiskState state{7, 1, 5, {3, 20}, 4, 100};
};

TEST_F(SharedMemoryRecord, confirms_only_the_same_directory_with_the_stored_or_a_later_state) {
  EXPECT_FALSE(is_confirmed(state));
  open_record().store_contents({state, {.generation = {9, 8}}});
  EXPECT_TRUE(is_confirmed(state));
  EXPECT_TRUE(is_confirmed({7, 1, 6, {4, 1}, 6, 99}));
  for (const DiskState& other : std::initializer_list<DiskState>{{8, 1, 5, {3, 20}, 4, 100},
                                                                 {7, 2, 5, {3, 20}, 4, 100},
                                                                 {7, 1, 4, {3, 20}, 4, 100},
                                                                 {7, 1, 5, {3, 19}, 4, 100},
                                                                 {7, 1, 5, {3, 20}, 3, 101},
                                                                 {7, 1, 5, {3, 20}, 4, 99}}) {
    EXPECT_FALSE(is_confirmed(other));
  }
  EXPECT_FALSE(SharedMemoryDiskRecord(parent_directory / "dat", ignore_warning, parent_directory).load_contents(state));
  open_record().erase_contents(state);
  EXPECT_FALSE(is_confirmed(state));
}

TEST_F(SharedMemoryRecord, is_kept_while_a_copy_of_the_directory_runs_on_the_same_machine) {
  SharedMemoryDiskRecord record = open_record();
  record.store_contents({state, {.generation = {9, 8}}});
  SharedMemoryDiskRecord copy_record(parent_directory, ignore_warning, parent_directory);
  copy_record.erase_contents(state);
  copy_record.store_contents({state, {.generation = {10, 8}}});
  EXPECT_TRUE(is_confirmed(state));
}

TEST_F(SharedMemoryRecord, is_removed_when_a_stopped_node_continues_in_another_directory) {
  open_record().store_contents({state, {.generation = {9, 8}}});
  SharedMemoryDiskRecord(parent_directory, ignore_warning, parent_directory).store_contents({state, {}});
  EXPECT_FALSE(is_confirmed(state));
}

TEST_F(SharedMemoryRecord, of_a_stopped_nodes_other_directory_reveals_an_old_log_and_confirms_nothing) {
  SharedMemoryDiskRecord(parent_directory, ignore_warning, parent_directory)
      .store_contents({state, {.generation = {9, 8}}});
  const DiskState old_state{7, 1, 5, {3, 19}, 4, 99};
  EXPECT_EQ(open_record().load_contents(old_state).value_or(RecordContents{}).disk_state.last_entry_index, 100);
  EXPECT_FALSE(open_record().load_contents(state));
}

TEST_F(SharedMemoryRecord, ignores_a_directory_that_others_can_write) {
  open_record().store_contents({state, {.generation = {9, 8}}});
  fs::permissions(record_directory, fs::perms::all);
  EXPECT_FALSE(is_confirmed(state));
}

TEST_F(SharedMemoryRecord, removes_the_records_of_deleted_data_directories) {
  open_record().store_contents({state, {.generation = {9, 8}}});
  fs::remove(data_directory);
  const SharedMemoryDiskRecord other(parent_directory, ignore_warning, parent_directory);
  EXPECT_TRUE(fs::is_empty(record_directory));
}

}  // namespace
}  // namespace twinrender
