#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>

#include "consensus/seed_range.h"
#include "consensus/test_cluster.h"
#include "logic/consensus/storage_format.h"
#include "protocol/errors.h"
#include "protocol/wire.h"
#include "support/known_issue.h"

namespace twinrender {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Pair;
using testing::ThrowsMessage;

ClusterId get_cluster_id(TestCluster& cluster, NodeId id) {
  return cluster.get_node(id).consensus->get_status().cluster_id;
}

std::string format_cluster_id(ClusterId id) {
  return fmt::format("{:016x}", id);
}

void expect_one_cluster_id(TestCluster& cluster) {
  EXPECT_NE(get_cluster_id(cluster, 1), 0);
  for (const NodeId id : cluster.get_node_ids()) {
    EXPECT_EQ(get_cluster_id(cluster, id), get_cluster_id(cluster, 1)) << "id=" << id;
  }
}

TEST(ClusterIdentity, is_equal_on_all_members_and_survives_restarts_and_empty_disks) {
  TestCluster cluster({.learner_count = 1});
  ASSERT_TRUE(cluster.wait_for_progress({1, 2, 3, 4}, 1s));
  const ClusterId cluster_id = get_cluster_id(cluster, 1);
  cluster.restart_with_files(1, {});
  for (const NodeId id : {2, 3, 4}) {
    cluster.start_node(id);
  }
  ASSERT_TRUE(cluster.wait_for_progress({1, 2, 3, 4}, 1s));
  expect_one_cluster_id(cluster);
  EXPECT_EQ(get_cluster_id(cluster, 1), cluster_id);
}

TEST(ClusterIdentity, stays_unique_if_the_founder_loses_its_disk_during_the_bootstrap) {
  for (const std::uint64_t seed : get_seed_range(300)) {
    TestCluster cluster({.seed = seed, .learner_count = 2});
    cluster.network = {.delay_max = 100ms, .duplicate_percent = 50, .can_reorder = true};
    ASSERT_TRUE(cluster.run_until([&] { return get_cluster_id(cluster, 1) != 0; }, 5s));
    cluster.run_for(Duration(cluster.random() % Duration(100ms).count()));
    cluster.restart_with_files(1, {});
    cluster.network = {};
    ASSERT_TRUE(cluster.wait_for_progress({1, 2, 3, 4, 5}, 2s)) << "seed=" << seed;
    expect_one_cluster_id(cluster);
  }
}

TEST(ClusterIdentity, empty_voter_that_cannot_learn_it_blocks_no_other_gate) {
  TestCluster cluster({.voter_count = 5});
  ASSERT_TRUE(cluster.wait_for_progress({1, 2, 3, 4, 5}, 1s));
  cluster.network.blocked_links = {{3, 1}, {3, 2}, {4, 1}, {4, 2}};
  cluster.stop_node(4);
  cluster.stop_node(5);
  cluster.run_for(1s);
  cluster.restart_with_files(4, {});
  cluster.restart_with_files(5, {});
  EXPECT_TRUE(cluster.wait_for_progress({1, 2, 5}, 2s)) << cluster.describe_nodes();
}

/// The voter count, the run time of the foreign cluster, and whether all nodes restart.
class ForeignDisk : public testing::TestWithParam<std::tuple<NodeId, int, bool>> {};

TEST_P(ForeignDisk, is_refused_untouched_and_harms_nobody) {
  const auto [voter_count, foreign_run_time_s, is_cold_start] = GetParam();
  TestCluster foreign({.seed = 2, .voter_count = voter_count});
  for (int restart_count = 0; restart_count < 4; ++restart_count) {
    foreign.restart_all_nodes();
    ASSERT_TRUE(foreign.wait_for_progress({1}, 1s));
  }
  foreign.run_for(foreign_run_time_s * 1s);
  const SimulatedDisk::Files files = foreign.get_node(1).disk.get_files();

  TestCluster cluster({.voter_count = voter_count});
  cluster.run_for(2s);
  const ClusterId cluster_id = get_cluster_id(cluster, 2);
  cluster.restart_with_foreign_files(1, files);
  if (is_cold_start) {
    cluster.restart_all_nodes();
  }
  // After a start, the others await the last voter: up to four for good, and more for a second.
  if (is_cold_start) {
    EXPECT_KNOWN_FAILURE(EXPECT_TRUE(cluster.wait_for_progress({2, 3}, 1s)));
  }
  EXPECT_EQ(cluster.wait_for_progress({2, 3}, 1s), voter_count > 4 || !is_cold_start);
  cluster.run_for(100ms);
  EXPECT_THAT(cluster.get_node(1).refusal, AllOf(HasSubstr(format_cluster_id(cluster_id)),
                                                 HasSubstr(format_cluster_id(get_cluster_id(foreign, 1)))));
  EXPECT_EQ(cluster.get_node(1).disk.get_files(), files);
  EXPECT_THAT(cluster.get_node(2).consensus->get_diagnostics(cluster.get_time()).foreign_peers,
              ElementsAre(Pair(1, get_cluster_id(foreign, 1))));
  EXPECT_THAT(cluster.get_node(2).consensus->get_diagnostics(cluster.get_time() + 61s).foreign_peers, ElementsAre());
  cluster.restart_with_files(1, {});
  EXPECT_TRUE(cluster.wait_for_progress(cluster.get_node_ids(), 1s));
}

INSTANTIATE_TEST_SUITE_P(All, ForeignDisk,
                         testing::Combine(testing::Values(3, 4, 5, 6), testing::Values(0, 5), testing::Bool()));

TEST(ClusterIdentity, single_voters_foreign_disk_is_refused_however_late_the_peers_reply) {
  TestCluster foreign({.seed = 2, .voter_count = 1});
  foreign.run_for(1s);
  const SimulatedDisk::Files files = foreign.get_node(1).disk.get_files();
  TestCluster cluster({});
  cluster.run_for(1s);
  cluster.isolate_node(1);
  cluster.restart_with_foreign_files(1, files);
  cluster.run_for(2s);
  cluster.network = {};
  cluster.run_for(1s);
  EXPECT_THAT(cluster.get_node(1).refusal, HasSubstr(format_cluster_id(get_cluster_id(foreign, 1))));
  EXPECT_EQ(cluster.get_node(1).disk.get_files(), files);
}

TEST(ClusterIdentity, empty_disk_does_not_adopt_a_foreign_minority) {
  TestCluster foreign({.seed = 2, .voter_count = 5});
  foreign.run_for(3s);
  TestCluster cluster({.voter_count = 5});
  cluster.run_for(1s);
  for (const NodeId id : {3, 4, 5}) {
    cluster.pause_node(id, 2s);
  }
  cluster.restart_with_foreign_files(1, foreign.get_node(1).disk.get_files());
  cluster.restart_with_files(2, {});
  cluster.run_for(1s);
  EXPECT_EQ(get_cluster_id(cluster, 2), 0);
  EXPECT_TRUE(cluster.wait_for_progress({2, 3, 4, 5}, 3s));
}

TEST(ClusterIdentity, directory_from_before_a_cold_restore_is_refused_and_harms_nobody) {
  for (const bool is_cold_start : {false, true}) {
    // With equal seeds, the two clusters are equal until one restarts.
    TestCluster cluster({.keeps_records = true});
    TestCluster abandoned({.keeps_records = true});
    cluster.run_for(2s);
    abandoned.run_for(1s);
    abandoned.restart_all_nodes();
    abandoned.run_for(5s);
    cluster.network.blocked_links = {{3, 1}};
    cluster.get_node(1).record.reboot_machine();
    cluster.restart_with_foreign_files(1, abandoned.get_node(1).disk.get_files());
    if (is_cold_start) {
      cluster.restart_all_nodes();
      cluster.pause_node(3, 100ms);
    }
    cluster.run_for(1s);
    cluster.network = {};
    cluster.run_for(1s);
    EXPECT_THAT(cluster.get_node(1).refusal, HasSubstr("restore of a cold copy"));
    EXPECT_TRUE(cluster.wait_for_progress({2, 3}, 1s));
  }
}

TEST(ClusterIdentity, empty_voter_learns_it_from_the_rest_of_a_quorum) {
  for (const NodeId voter_count : {4, 6}) {
    TestCluster cluster({.voter_count = voter_count});
    cluster.run_for(1s);
    for (NodeId id = voter_count / 2 + 2; id <= voter_count; ++id) {
      cluster.stop_node(id);
    }
    cluster.run_for(1s);
    cluster.restart_with_files(1, {});
    EXPECT_TRUE(cluster.wait_for_progress({1}, 3s)) << "voter_count=" << voter_count;
  }
}

TEST(ClusterIdentity, configured_id_is_never_bootstrapped_again) {
  TestCluster cluster({});
  cluster.run_for(1s);
  const ClusterId cluster_id = get_cluster_id(cluster, 1);
  for (const NodeId id : {1, 2, 3}) {
    cluster.get_node(id).settings.cluster_id = cluster_id;
  }
  cluster.restart_all_nodes();
  ASSERT_TRUE(cluster.wait_for_progress({1, 2, 3}, 1s));
  for (const NodeId id : {1, 2, 3}) {
    cluster.restart_with_files(id, {});
  }
  EXPECT_THAT([&] { cluster.run_for(1s); }, ThrowsMessage<InputError>(HasSubstr("which no node holds")));
}

TEST(NodeIdentity, another_nodes_directory_is_refused) {
  TestCluster cluster({});
  cluster.run_for(1s);
  EXPECT_THAT([&] { cluster.restart_with_files(1, cluster.get_node(2).disk.get_files()); },
              ThrowsMessage<InputError>(AllOf(HasSubstr("belongs to node 2"), HasSubstr("this is node 1"))));
}

TEST(NodeIdentity, files_of_two_clusters_are_refused) {
  TestCluster cluster({});
  TestCluster foreign({.seed = 2});
  cluster.run_for(1s);
  foreign.run_for(5s);
  SimulatedDisk::Files files = cluster.get_node(1).disk.get_files();
  files.merge(SimulatedDisk::Files(foreign.get_node(1).disk.get_files()));
  EXPECT_THROW(cluster.restart_with_files(1, files), InputError);
}

TEST(NodeIdentity, is_recovered_from_the_peers_if_every_copy_is_corrupt) {
  TestCluster cluster({});
  cluster.run_for(3s);
  SimulatedDisk::Files files = cluster.get_node(1).disk.get_files();
  for (auto& [name, data] : files) {
    data.front() ^= name == snapshot_file_name ? 0U : 1U;
  }
  cluster.restart_with_files(1, files);
  EXPECT_TRUE(cluster.wait_for_progress({1, 2, 3}, 1s));
  expect_one_cluster_id(cluster);
}

SimulatedDisk::Files read_fixture(const std::string& name) {
  SimulatedDisk::Files files;
  for (const auto& entry : std::filesystem::directory_iterator(FIXTURE_DIRECTORY "/version-1/" + name)) {
    std::ifstream stream(entry.path(), std::ios::binary);
    files[entry.path().filename()] = Bytes(std::istreambuf_iterator<char>(stream), {});
  }
  return files;
}

/// Three voters and a learner on the files of a TestCluster of release ff23b87, which had applied 44 entries.
struct MigratingCluster : TestCluster {
  explicit MigratingCluster(std::uint64_t seed = 1) : TestCluster({.seed = seed, .learner_count = 1}) {
    assume_history(44);
    for (const NodeId id : {1, 2, 3, 4}) {
      get_node(id).settings.should_bootstrap = false;
      restart_with_files(id, read_fixture(fmt::format("node-{}", id)));
    }
  }
};

TEST(Migration, keeps_every_entry_and_ends_with_one_id_despite_crashes) {
  for (const std::uint64_t seed : get_seed_range(200)) {
    MigratingCluster cluster(seed);
    cluster.network = {.delay_max = 10ms, .loss_percent = 10, .can_reorder = true};
    for (std::uint64_t crash_count = seed % 8; crash_count > 0; --crash_count) {
      cluster.run_for(Duration(cluster.random() % Duration(50ms).count()));
      cluster.start_node(1 + cluster.random() % 4);
    }
    ASSERT_TRUE(cluster.wait_for_progress({1, 2, 3, 4}, 5s)) << "seed=" << seed;
    expect_one_cluster_id(cluster);
  }
}

TEST(Migration, late_learner_copies_the_log) {
  MigratingCluster cluster;
  cluster.stop_node(4);
  ASSERT_TRUE(cluster.wait_for_progress({1, 2, 3}, 1s));
  for (int start_count = 0; start_count < 2; ++start_count) {
    cluster.start_node(4);
    ASSERT_TRUE(cluster.wait_for_progress({4}, 1s));
  }
  expect_one_cluster_id(cluster);
}

TEST(Migration, migrated_cluster_refuses_a_foreign_version_1_directory_and_accepts_its_own) {
  MigratingCluster cluster;
  ASSERT_TRUE(cluster.wait_for_progress({1, 2, 3}, 1s));
  cluster.restart_with_foreign_files(3, read_fixture("foreign"));
  cluster.run_for(1s);
  EXPECT_TRUE(cluster.wait_for_progress({1, 2}, 1s));
  EXPECT_THAT(cluster.get_node(3).refusal, HasSubstr(format_cluster_id(get_cluster_id(cluster, 1))));
  EXPECT_EQ(cluster.get_node(3).disk.get_files(), read_fixture("foreign"));
  cluster.restart_with_files(3, read_fixture("node-3"));
  EXPECT_TRUE(cluster.wait_for_progress({3}, 1s));
}

TEST(Migration, learner_does_not_delete_a_version_1_directory_that_lists_it_differently_or_not_at_all) {
  for (const NodeId id : {4, 5}) {
    TestCluster cluster({.learner_count = 2});
    cluster.run_for(1s);
    cluster.get_node(id).settings.seed_members.at(3).address = "other:1";
    cluster.restart_with_foreign_files(id, read_fixture("node-1"));
    cluster.run_for(1s);
    EXPECT_THAT(cluster.get_node(id).refusal, HasSubstr("took no part in the migration")) << "id=" << id;
    EXPECT_EQ(cluster.get_node(id).disk.get_files(), read_fixture("node-1"));
  }
}

/// A log of format version 1, whose entries after the membership have one term. All but the last are committed.
struct Version1Log {
  Term term = 2;
  LogIndex snapshot_index = 0;
  LogIndex last_index = 0;
  /// Of the only entry that differs from the history of a TestCluster.
  LogIndex foreign_index = 0;
  Membership members{TestCluster::make_member(1, true), TestCluster::make_member(2, true),
                     TestCluster::make_member(3, true)};

  [[nodiscard]] SimulatedDisk::Files encode_files(const ReplicatedStateMachine& state_machine) const {
    SimulatedDisk::Files files;
    Bytes state;
    for (LogIndex index = 2; index <= last_index; ++index) {
      Bytes entry = encode_message(index == foreign_index ? 0 : index - 1);
      entry.resize(ClusterSettings{}.entry_size);
      if (index <= snapshot_index) {
        state = encode_message(
            std::array{index - 1, state_machine.compute_replay_hash(state, std::array{ByteView(entry)})});
      } else {
        std::ranges::copy(
            encode_log_record(1, EntryRecord{{term, index - 1}, index - 1, {.term = term, .data = entry}}),
            std::back_inserter(files[format_segment_name(1)]));
      }
    }
    files[snapshot_file_name] = encode_snapshot({{term, snapshot_index}, {1, members}, state});
    return files;
  }
};

TEST(Migration, never_merges_a_foreign_log_and_continues_once_it_is_removed) {
  const Version1Log own_log{.term = 3, .snapshot_index = 30, .last_index = 45};
  for (const NodeId foreign_id : {1, 2, 3}) {
    const std::map<std::string, Version1Log> foreign_logs{
        {"longer, with a higher term", {9, 100, 120, 2}},
        {"longer, with the same term", {3, 100, 120, 2}},
        {"longer, with a lower term", {2, 100, 120, 2}},
        {"shorter, with a higher term", {9, 10, 20, 2}},
        {"overlapping, with a lower term", {2, 25, 40, 2}},
        {"equal entries after another state", {3, 25, 40, 2}},
        {"another last entry", {3, 30, 45, 45}},
        {"a longer single voter's", {9, 100, 120, 2, {TestCluster::make_member(foreign_id, true)}}},
        {"a shorter single voter's", {2, 10, 20, 2, {TestCluster::make_member(foreign_id, true)}}}};
    for (const auto& [description, foreign_log] : foreign_logs) {
      SCOPED_TRACE(fmt::format("foreign_id={}: {}", foreign_id, description));
      TestCluster cluster({});
      cluster.assume_history(44);
      const auto encode_files = [&](NodeId id) {
        return (id == foreign_id ? foreign_log : own_log).encode_files(cluster.get_node(id));
      };
      for (const NodeId id : {1, 2, 3}) {
        cluster.restart_with_foreign_files(id, encode_files(id));
      }
      cluster.run_for(2s);
      for (const NodeId id : {1, 2, 3}) {
        EXPECT_THAT(cluster.get_node(id).refusal, HasSubstr(fmt::format("nodes [{}]", foreign_id)));
        EXPECT_EQ(cluster.get_node(id).disk.get_files(), encode_files(id));
        cluster.restart_with_files(id, id == foreign_id ? SimulatedDisk::Files{} : encode_files(id));
      }
      EXPECT_TRUE(cluster.wait_for_progress({1, 2, 3}, 1s));
    }
  }
}

TEST(Migration, voter_that_lags_behind_the_snapshots_copies_the_log) {
  TestCluster cluster({});
  cluster.assume_history(44);
  for (const auto& [id, log] : std::map<NodeId, Version1Log>{{1, {2, 5, 10}}, {2, {3, 30, 44}}, {3, {3, 44, 45}}}) {
    cluster.restart_with_files(id, log.encode_files(cluster.get_node(id)));
  }
  EXPECT_TRUE(cluster.wait_for_progress({1, 2, 3}, 1s));
}

/// The log of voter 1 ends before the snapshot of newest_log, which is that of voter 3.
void start_beside_lagging_and_empty_voters(TestCluster& cluster, const Version1Log& newest_log) {
  cluster.assume_history(44);
  cluster.restart_with_foreign_files(1, Version1Log{2, 5, 10}.encode_files(cluster.get_node(1)));
  cluster.restart_with_files(2, {});
  cluster.restart_with_foreign_files(3, newest_log.encode_files(cluster.get_node(3)));
  cluster.run_for(2s);
}

// Only the snapshot's state differs from that of the next test, and voter 1 cannot compute it.
TEST(MigrationKnownIssue, proceeds_beside_a_lagging_and_an_empty_voter) {
  TestCluster cluster({});
  start_beside_lagging_and_empty_voters(cluster, {3, 30, 45});
  EXPECT_KNOWN_FAILURE(EXPECT_THAT(cluster.get_node(3).refusal, testing::Not(HasSubstr("cannot be compared"))));
}

TEST(Migration, does_not_replace_the_only_own_log_by_a_newer_foreign_one) {
  TestCluster cluster({});
  start_beside_lagging_and_empty_voters(cluster, {3, 30, 45, 2});
  EXPECT_THAT(cluster.get_node(1).refusal, HasSubstr("cannot be compared"));
  EXPECT_EQ(cluster.get_node(1).disk.get_files(), (Version1Log{2, 5, 10}.encode_files(cluster.get_node(1))));
}

TEST(Migration, names_the_log_to_keep_beside_a_lagging_and_an_empty_voter) {
  TestCluster cluster({});
  const Version1Log current_log{3, 30, 45};
  start_beside_lagging_and_empty_voters(cluster, current_log);
  for (const NodeId id : {1, 3}) {
    EXPECT_THAT(cluster.get_node(id).refusal,
                AllOf(testing::Not(HasSubstr("share no history")), HasSubstr("keep the directories of nodes [3]"),
                      HasSubstr("move those of nodes [1] away")));
  }
  cluster.restart_with_files(1, {});
  cluster.restart_with_files(3, current_log.encode_files(cluster.get_node(3)));
  EXPECT_TRUE(cluster.wait_for_progress({1, 2, 3}, 1s));
}

TEST(Migration, of_the_same_directories_gives_the_same_cluster_id) {
  std::set<ClusterId> ids;
  for (const std::uint64_t seed : get_seed_range(10)) {
    MigratingCluster cluster(seed);
    if (seed % 2 == 0) {
      cluster.stop_node(4);
    }
    ASSERT_TRUE(cluster.wait_for_progress({1, 2, 3}, 1s));
    ids.insert(get_cluster_id(cluster, 1));
  }
  EXPECT_EQ(ids.size(), 1U);
  TestCluster other({});
  other.assume_history(44);
  for (const NodeId id : {1, 2, 3}) {
    other.restart_with_files(id, Version1Log{3, 30, 45}.encode_files(other.get_node(id)));
  }
  ASSERT_TRUE(other.wait_for_progress({1, 2, 3}, 1s));
  EXPECT_FALSE(ids.contains(get_cluster_id(other, 1)));
}

TEST(Migration, foreign_learner_does_not_replace_the_voters_logs) {
  MigratingCluster cluster;
  for (const NodeId id : {1, 2, 3}) {
    cluster.get_node(id).has_foreign_data = true;
  }
  cluster.restart_with_foreign_files(4, Version1Log{90, 100, 120, 2}.encode_files(cluster.get_node(4)));
  cluster.run_for(2s);
  EXPECT_THAT(cluster.get_node(1).refusal, HasSubstr("nodes [4]"));
  EXPECT_EQ(cluster.get_node(1).disk.get_files(), read_fixture("node-1"));
}

// Release ff23b87 stops at a record whose version is not 1.
TEST(Migration, new_segments_start_with_a_version_3_record) {
  constexpr std::size_t version_offset = 12;
  MigratingCluster cluster;
  ASSERT_TRUE(cluster.wait_for_progress({1}, 1s));
  EXPECT_EQ(cluster.get_node(1).disk.read_file(format_segment_name(4)).at(version_offset), 3);
}

}  // namespace
}  // namespace twinrender
