#include <fmt/core.h>
#include <gmock/gmock.h>
#include <unistd.h>

#include <filesystem>

#include "consensus/seed_range.h"
#include "consensus/test_cluster.h"
#include "logic/consensus/peer_messages.h"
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

class SharedMemoryRecord : public testing::Test {
 protected:
  SharedMemoryRecord() { fs::create_directories(data_directory); }
  void TearDown() override { fs::remove_all(parent_directory); }

  static void ignore_warning(const std::string& /*cause*/) {}
  SharedMemoryDiskRecord open_record() { return {data_directory, ignore_warning, parent_directory}; }

  const fs::path parent_directory = fs::temp_directory_path() / fmt::format("twinrender-record-test-{}", ::getpid());
  const fs::path data_directory = parent_directory / "data";
  const fs::path record_directory = parent_directory / fmt::format("twinrender-{}", ::geteuid());
  const DiskState state{7, 1, 5, {3, 20}, 4, 100};
};

TEST_F(SharedMemoryRecord, confirms_only_the_same_directory_with_the_stored_or_a_later_state) {
  EXPECT_FALSE(open_record().confirm_state(state));
  open_record().store_state(state);
  EXPECT_TRUE(open_record().confirm_state(state));
  EXPECT_TRUE(open_record().confirm_state({7, 1, 6, {4, 1}, 6, 99}));
  for (const DiskState& other : std::initializer_list<DiskState>{{8, 1, 5, {3, 20}, 4, 100},
                                                                 {7, 2, 5, {3, 20}, 4, 100},
                                                                 {7, 1, 4, {3, 20}, 4, 100},
                                                                 {7, 1, 5, {3, 19}, 4, 100},
                                                                 {7, 1, 5, {3, 20}, 3, 101},
                                                                 {7, 1, 5, {3, 20}, 4, 99}}) {
    EXPECT_FALSE(open_record().confirm_state(other));
  }
  EXPECT_FALSE(SharedMemoryDiskRecord(parent_directory / "dat", ignore_warning, parent_directory).confirm_state(state));
  open_record().erase_state(state);
  EXPECT_FALSE(open_record().confirm_state(state));
}

TEST_F(SharedMemoryRecord, ignores_a_directory_that_others_can_write) {
  open_record().store_state(state);
  fs::permissions(record_directory, fs::perms::all);
  EXPECT_FALSE(open_record().confirm_state(state));
}

TEST_F(SharedMemoryRecord, removes_the_records_of_deleted_data_directories) {
  open_record().store_state(state);
  fs::remove(data_directory);
  const SharedMemoryDiskRecord other(parent_directory, ignore_warning, parent_directory);
  EXPECT_TRUE(fs::is_empty(record_directory));
}

}  // namespace
}  // namespace twinrender
