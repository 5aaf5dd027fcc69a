// `twinrender recover`. TestCluster throws if a node lacks an entry that any node has applied.
#include <gmock/gmock.h>

#include "consensus/recover_nodes.h"
#include "consensus/seed_range.h"
#include "protocol/errors.h"
#include "support/known_issue.h"

namespace twinrender {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

void start_nodes(TestCluster& cluster, const std::vector<NodeId>& ids) {
  for (const NodeId id : ids) {
    cluster.start_node(id);
  }
}

void stop_all_nodes(TestCluster& cluster) {
  for (const NodeId id : cluster.get_node_ids()) {
    cluster.stop_node(id);
  }
}

/// Cuts the power while a random minority lags. Returns survivor_count random nodes.
std::vector<NodeId> lose_power(TestCluster& cluster, std::size_t survivor_count) {
  std::vector<NodeId> ids = cluster.get_node_ids();
  cluster.run_for(1s);
  std::ranges::shuffle(ids, cluster.random);
  for (std::size_t index = 0; index < (ids.size() - 1) / 2; ++index) {
    cluster.isolate_node(ids[index]);
  }
  cluster.run_for(cluster.random() % 3000 * 1ms);
  stop_all_nodes(cluster);
  cluster.network = {};
  std::ranges::shuffle(ids, cluster.random);
  ids.resize(survivor_count);
  std::ranges::sort(ids);
  return ids;
}

/// The numbers of voters and of survivors.
class LosslessRecovery : public testing::TestWithParam<std::pair<NodeId, std::size_t>> {};

TEST_P(LosslessRecovery, keeps_every_applied_entry) {
  for (const std::uint64_t seed : get_seed_range(30)) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    TestCluster cluster({.seed = seed, .voter_count = GetParam().first});
    const std::vector<NodeId> ids = lose_power(cluster, GetParam().second);
    EXPECT_THAT(recover_nodes(cluster, {ids}).value().loss_reasons, IsEmpty());
    for (int start_count = 0; start_count < 2; ++start_count) {
      start_nodes(cluster, ids);
      ASSERT_TRUE(cluster.wait_for_progress(ids, 3s)) << cluster.describe_nodes();
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Recover, LosslessRecovery,
                         testing::Values(std::pair(6, 4), std::pair(6, 3), std::pair(5, 2), std::pair(4, 2),
                                         std::pair(3, 2), std::pair(1, 1)));

TEST(Recover, holder_starts_with_a_corrupt_incarnation_file) {
  TestCluster cluster({.voter_count = 4});
  const std::vector<NodeId> ids = lose_power(cluster, 4);
  const NodeId holder_id = recover_nodes(cluster, {ids}).value().holder_id;
  start_nodes(cluster, ids);
  ASSERT_TRUE(cluster.wait_for_progress(ids, 3s));
  cluster.stop_node(holder_id);
  SimulatedDisk::Files files = cluster.get_node(holder_id).disk.get_files();
  files.at(incarnation_file_name).back() ^= 1U;
  cluster.get_node(holder_id).disk.restore_files(files);
  for (int start_count = 0; start_count < 2; ++start_count) {
    start_nodes(cluster, ids);
    ASSERT_TRUE(cluster.wait_for_progress(ids, 3s)) << cluster.describe_nodes();
  }

  // Another recovery replaces that file, while the segments of the first cluster remain.
  stop_all_nodes(cluster);
  ASSERT_TRUE(recover_nodes(cluster, {{holder_id}}));
  cluster.start_node(holder_id);
  EXPECT_TRUE(cluster.wait_for_progress({holder_id}, 3s)) << cluster.describe_nodes();
}

TEST(Recover, four_of_six_voters_lose_nothing_although_one_has_an_old_disk) {
  for (const std::uint64_t seed : get_seed_range(30)) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    TestCluster cluster({.seed = seed, .voter_count = 6});
    cluster.run_for(500ms);
    const SimulatedDisk::Files old_files = cluster.get_node(1).disk.get_files();
    std::ignore = lose_power(cluster, 0);
    cluster.get_node(1).disk.restore_files(old_files);
    for (const NodeId id : {2, 3, 4}) {
      // No survivor may know that the disk is old.
      SimulatedDisk::Files files = cluster.get_node(id).disk.get_files();
      files.erase(peer_positions_file_name);
      cluster.get_node(id).disk.restore_files(files);
    }
    const LogSelection selection = recover_nodes(cluster, {{1, 2, 3, 4}}).value();
    EXPECT_THAT(selection.loss_reasons, IsEmpty());
    EXPECT_EQ(selection.tolerated_rollback_count, 1);
    EXPECT_THAT(selection.unfenced_voter_ids, ElementsAre(5, 6));
    start_nodes(cluster, {1, 2, 3, 4});
    ASSERT_TRUE(cluster.wait_for_progress({1, 2, 3, 4}, 3s));
  }
}

/// Moves node 1 to an empty or a copied directory, and commits entries that node 2 lacks. Returns the verdict for node
/// 2 and for the directory that node 1 has left.
LogSelection recover_beside_former_directory(TestCluster& cluster, bool is_copied, bool has_witness) {
  cluster.run_for(2s);
  if (!has_witness) {
    cluster.stop_node(2);
    cluster.run_for(2s);
  }
  cluster.stop_node(1);
  const SimulatedDisk::Files former_files = cluster.get_node(1).disk.get_files();
  cluster.restart_with_files(1, is_copied ? former_files : SimulatedDisk::Files{});
  cluster.run_for(4s);
  cluster.stop_node(2);
  EXPECT_TRUE(cluster.wait_for_progress({1, 3}, 3s)) << cluster.describe_nodes();
  cluster.run_for(1s);
  stop_all_nodes(cluster);
  cluster.get_node(1).disk.restore_files(former_files);
  return recover_nodes(cluster, {{1, 2}}).value();
}

TEST(Recover, announces_a_loss_beside_a_directory_that_another_survivor_knows_to_be_outdated) {
  for (const std::uint64_t seed : get_seed_range(10)) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    TestCluster cluster({.seed = seed, .voter_count = static_cast<NodeId>(3 + seed % 2)});
    EXPECT_THAT(recover_beside_former_directory(cluster, seed % 4 < 2, true).loss_reasons,
                ElementsAre(HasSubstr("voters [1, 3")));
  }
}

TEST(RecoverKnownIssue, announces_a_loss_beside_a_former_directory_without_a_witness_of_the_move) {
  TestCluster cluster({.voter_count = 5});
  const LogSelection selection = recover_beside_former_directory(cluster, true, false);
  EXPECT_EQ(selection.tolerated_rollback_count, 0);
  EXPECT_KNOWN_FAILURE(EXPECT_FALSE(selection.loss_reasons.empty()));
}

TEST(Recover, counts_a_voter_as_intact_as_soon_as_it_has_caught_up_from_an_empty_disk) {
  for (const std::uint64_t seed : get_seed_range(10)) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    TestCluster cluster({.seed = seed, .voter_count = 4});
    cluster.run_for(1s);
    cluster.restart_with_files(1, {});
    ASSERT_TRUE(cluster.run_until([&] { return cluster.is_caught_up(1); }, 5s));
    stop_all_nodes(cluster);
    EXPECT_THAT(recover_nodes(cluster, {{1, 2}}).value().loss_reasons, IsEmpty());
  }
}

TEST(Recover, holder_starts_without_its_incarnation_file_at_any_time_after_its_first_segment) {
  for (int step_count = 0; step_count < 20; ++step_count) {
    SCOPED_TRACE(testing::Message() << "step_count=" << step_count);
    TestCluster cluster({.voter_count = 4});
    const std::vector<NodeId> ids = lose_power(cluster, 4);
    const NodeId holder_id = recover_nodes(cluster, {ids}).value().holder_id;
    SimulatedDisk& disk = cluster.get_node(holder_id).disk;
    start_nodes(cluster, ids);
    ASSERT_TRUE(cluster.run_until([&] { return cluster.is_caught_up(holder_id); }, 3s));
    cluster.run_for(step_count / 2 * 2ms);
    cluster.stop_node(holder_id);
    SimulatedDisk::Files files = disk.get_files();
    if (step_count % 2 == 0) {
      files.erase(incarnation_file_name);
    } else {
      files.at(incarnation_file_name).clear();
    }
    cluster.restart_with_files(holder_id, files);
    ASSERT_TRUE(cluster.wait_for_progress(ids, 3s)) << cluster.describe_nodes();
  }
}

TEST(Recover, fence_beside_a_segment_without_a_record_leaves_the_log_intact) {
  TestCluster cluster({.voter_count = 1});
  std::ignore = lose_power(cluster, 1);
  SimulatedDisk::Files files = cluster.get_node(1).disk.get_files();
  SegmentNumber last_number = 0;
  for (const auto& [name, data] : files) {
    last_number = std::max(last_number, parse_segment_name(name).value_or(0));
  }
  files[format_segment_name(last_number + 1)] = {};
  TimePoint now;
  SimulatedDisk disk([&now] { return now; }, 1);
  disk.restore_files(files);
  Survivor(1, disk, [&] {
    now = std::max(now, disk.get_deadline());
    return disk.take_completion().value();
  }).fence_log({7, 1});
  EXPECT_EQ(describe_survivor_log(1, LogStore(disk)).defect, "");
}

TEST(Recover, announces_the_loss_that_two_of_six_voters_suffer) {
  TestCluster cluster({.voter_count = 6});
  cluster.run_for(1s);
  cluster.stop_node(1);
  cluster.stop_node(2);
  cluster.run_for(1s);
  stop_all_nodes(cluster);
  EXPECT_THAT(recover_nodes(cluster, {{1, 2}}).value().loss_reasons, ElementsAre(HasSubstr("voters [3, 4, 5, 6]")));
  start_nodes(cluster, {1, 2});
  EXPECT_THROW(cluster.run_for(2s), SafetyViolation);
}

TEST(Recover, can_be_repeated_after_a_power_loss_at_any_step) {
  for (const std::uint64_t seed : get_seed_range(5)) {
    bool is_interrupted = true;
    for (int index = 0; is_interrupted; ++index) {
      SCOPED_TRACE(testing::Message() << "seed=" << seed << " index=" << index);
      TestCluster cluster({.seed = seed, .voter_count = 6});
      const std::vector<NodeId> ids = lose_power(cluster, 4);
      is_interrupted = !recover_nodes(cluster, {.node_ids = ids, .interrupted_operation_index = index});
      EXPECT_THAT(recover_nodes(cluster, {ids}).value().loss_reasons, IsEmpty());
      start_nodes(cluster, ids);
      ASSERT_TRUE(cluster.wait_for_progress(ids, 3s)) << cluster.describe_nodes();
    }
  }
}

TEST(Recover, can_be_repeated_after_two_power_losses_at_any_steps) {
  // Each survivor's fence is one operation, and the holder needs fewer than eight more.
  constexpr int operation_count_max = 12;
  for (int first_index = 0; first_index < operation_count_max; ++first_index) {
    for (int second_index = 0; second_index < operation_count_max; ++second_index) {
      SCOPED_TRACE(testing::Message() << "first_index=" << first_index << " second_index=" << second_index);
      TestCluster cluster({.voter_count = 4});
      cluster.run_for(500ms);
      const std::vector<NodeId> ids = cluster.get_node_ids();
      for (const int index : {first_index, second_index}) {
        std::ignore = recover_nodes(cluster, {.node_ids = ids, .interrupted_operation_index = index});
      }
      EXPECT_THAT(recover_nodes(cluster, {ids}).value().loss_reasons, IsEmpty());
      start_nodes(cluster, ids);
      ASSERT_TRUE(cluster.wait_for_progress(ids, 3s)) << cluster.describe_nodes();
    }
  }
}

TEST(Recover, fenced_survivors_do_not_complete_a_quorum_of_the_former_cluster) {
  TestCluster cluster({.voter_count = 6});
  const std::vector<NodeId> ids = lose_power(cluster, 4);
  ASSERT_TRUE(recover_nodes(cluster, {ids}));
  for (const NodeId id : ids) {
    cluster.get_node(id).settings.cluster_id = 0;
    EXPECT_THAT([&] { cluster.start_node(id); }, ThrowsMessage<InputError>(HasSubstr("needs cluster_id")));
  }
}

TEST(Recover, absent_quorum_stops_once_it_reaches_the_new_cluster) {
  for (const bool do_absent_voters_restart : {false, true}) {
    TestCluster cluster({.voter_count = 6});
    cluster.run_for(1s);
    cluster.stop_node(1);
    cluster.get_node(1).has_foreign_data = true;
    ASSERT_THAT(recover_nodes(cluster, {{1}}).value().unfenced_voter_ids, ElementsAre(2, 3, 4, 5, 6));
    do_absent_voters_restart ? cluster.restart_all_nodes() : cluster.start_node(1);
    cluster.get_node(1).history_size_at_start = 0;
    cluster.run_for(1100ms);
    const std::size_t history_size = cluster.get_history_size();
    cluster.isolate_node(1);
    cluster.run_for(3s);
    EXPECT_EQ(cluster.get_history_size(), history_size);
    EXPECT_TRUE(cluster.is_caught_up(1));
    for (NodeId id = 2; id <= 6; ++id) {
      EXPECT_FALSE(cluster.is_caught_up(id));
      EXPECT_EQ(cluster.get_node(id).consensus->get_diagnostics(cluster.get_time()).successor_id,
                cluster.get_node(1).settings.cluster_id);
    }
  }
}

TEST(Recover, absent_quorum_stops_once_it_reaches_a_recovered_learner) {
  for (const NodeId learner_count : {1, 2}) {
    TestCluster cluster({.voter_count = 6, .learner_count = learner_count});
    cluster.run_for(1s);
    cluster.get_node(7).has_foreign_data = true;
    cluster.get_node(7).settings.seed_members.clear();
    ASSERT_TRUE(recover_nodes(cluster, {{7}}));
    cluster.start_node(7);
    cluster.get_node(7).history_size_at_start = 0;
    cluster.run_for(3s);
    const std::size_t history_size = cluster.get_history_size();
    cluster.run_for(3s);
    EXPECT_EQ(cluster.get_history_size(), history_size);
  }
}

TEST(Recover, unfinished_copies_do_not_continue_without_the_holder) {
  TestCluster cluster({.voter_count = 4, .snapshot_interval_entry_count = 100'000, .entry_size = 10'000});
  cluster.run_for(3s);
  const NodeId holder_id = recover_nodes(cluster, {{1, 2, 3, 4}}).value().holder_id;
  std::vector<NodeId> other_ids{1, 2, 3, 4};
  std::erase(other_ids, holder_id);
  cluster.network.time_per_byte = 500ns;
  cluster.restart_all_nodes();
  const auto has_started_copy = [&](NodeId id) { return cluster.get_node(id).applied_count > 20; };
  ASSERT_TRUE(cluster.run_until([&] { return std::ranges::all_of(other_ids, has_started_copy); }, 10s));
  cluster.run_for(20ms);
  cluster.stop_node(holder_id);
  cluster.network = {};
  start_nodes(cluster, other_ids);
  cluster.run_for(5s);
  EXPECT_EQ(cluster.get_leader_id(), 0);
  cluster.start_node(holder_id);
  EXPECT_TRUE(cluster.wait_for_progress({1, 2, 3, 4}, 3s));
}

TEST(Recover, known_issue_a_quorum_of_survivors_continues_if_the_holder_never_starts) {
  TestCluster cluster({.voter_count = 6});
  cluster.run_for(3s);
  std::vector<NodeId> ids = cluster.get_node_ids();
  std::erase(ids, recover_nodes(cluster, {ids}).value().holder_id);
  start_nodes(cluster, ids);
  EXPECT_KNOWN_FAILURE(EXPECT_TRUE(cluster.wait_for_progress(ids, 5s)));
}

/// A cluster that continues after a cold copy. Its two histories differ, so the applied entries are not compared.
struct CopiedCluster : TestCluster {
  explicit CopiedCluster(const ClusterSettings& settings) : TestCluster(settings), copied_ids(get_node_ids()) {
    for (const NodeId id : copied_ids) {
      get_node(id).has_foreign_data = true;
    }
    run_for(1s);
    copied_index = get_node(1).consensus->get_status().last_index;
    for (const NodeId id : copied_ids) {
      stop_node(id);
      copied_files[id] = get_node(id).disk.get_files();
    }
    restart_all_nodes();
    run_for(3s);
  }

  void add_node(NodeId id, bool is_voter) {
    get_node(id).settings.should_bootstrap = false;
    restart_with_foreign_files(id, {});
    ASSERT_TRUE(add_member(make_member(id, is_voter), 3s));
    for (const NodeId other_id : get_node_ids()) {
      get_node(other_id).settings.seed_members.push_back(make_member(id, is_voter));
    }
    run_for(1s);
  }

  void put_copy_back(const std::vector<NodeId>& ids) {
    stop_all_nodes(*this);
    submits_entries = false;
    for (const NodeId id : ids) {
      get_node(id).disk.restore_files(copied_files.at(id));
    }
  }

  /// Starts every node that accepts its directory, the former members too.
  void expect_copied_log(const std::vector<NodeId>& member_ids) {
    restart_all_nodes();
    run_for(3s);
    for (const NodeId id : member_ids) {
      ASSERT_TRUE(is_caught_up(id)) << "id=" << id << " " << get_node(id).refusal;
      const Consensus& consensus = *get_node(id).consensus;
      EXPECT_NE(consensus.get_status().leader_id, 0);
      EXPECT_EQ(consensus.get_members().size(), member_ids.size());
      EXPECT_LT(consensus.get_status().last_index, copied_index + 10);
    }
  }

  std::vector<NodeId> copied_ids;
  LogIndex copied_index = 0;
  std::map<NodeId, SimulatedDisk::Files> copied_files;
};

/// The number of voters in the copy, and whether nodes 8 and 9, which are added after it, are voters.
class LaterMembers : public testing::TestWithParam<std::tuple<NodeId, bool>> {};

TEST_P(LaterMembers, neither_undo_nor_stop_the_recovery_of_a_cold_copy) {
  const auto [voter_count, are_voters] = GetParam();
  for (const std::uint64_t seed : get_seed_range(6)) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    CopiedCluster cluster({.seed = seed, .voter_count = voter_count});
    cluster.add_node(8, are_voters);
    cluster.add_node(9, are_voters);
    cluster.put_copy_back(cluster.copied_ids);
    ASSERT_TRUE(recover_nodes(cluster, {cluster.copied_ids}));
    cluster.expect_copied_log(cluster.copied_ids);
  }
}

INSTANTIATE_TEST_SUITE_P(ColdCopy, LaterMembers, testing::Combine(testing::Values(1, 2, 3, 4, 6), testing::Bool()));

/// Like a disk image, SimulatedDisk reveals no copy.
TEST(ColdCopy, known_issue_is_not_undone_by_a_later_member_without_a_recovery) {
  int failed_seed_count = 0;
  for (const std::uint64_t seed : get_seed_range(80)) {
    CopiedCluster cluster({.seed = seed, .keeps_records = seed % 2 == 0});
    cluster.add_node(8, seed % 4 < 2);
    cluster.add_node(9, seed % 4 < 2);
    if (seed % 8 < 4) {
      cluster.restart_all_nodes();
      cluster.run_for(1s);
    }
    cluster.restart_all_nodes();
    for (const NodeId id : cluster.copied_ids) {
      cluster.restart_with_foreign_files(id, cluster.copied_files.at(id));
    }
    for (const NodeId id : {8, 9}) {
      cluster.pause_node(id, cluster.random() % (seed % 3 == 0 ? 10 : 400) * 1ms);
    }
    cluster.network.added_delays[{1, 3}] = cluster.random() % 2 * 100ms;
    cluster.run_for(3s);
    for (const NodeId id : {8, 9}) {
      cluster.restart_with_foreign_files(id, {});
    }
    cluster.run_for(3s);
    const auto has_copied_log = [&](NodeId id) {
      return cluster.is_caught_up(id) && cluster.get_node(id).consensus->get_members().size() == 3;
    };
    failed_seed_count +=
        cluster.get_leader_id() != 0 && std::ranges::all_of(cluster.copied_ids, has_copied_log) ? 0 : 1;
  }
  EXPECT_KNOWN_FAILURE(EXPECT_EQ(failed_seed_count, 0));
}

TEST(ColdCopy, is_not_undone_by_a_removed_voter) {
  CopiedCluster cluster({});
  cluster.stop_node(3);
  ASSERT_TRUE(cluster.remove_member(3, 2s));
  cluster.put_copy_back({1, 2});
  ASSERT_TRUE(recover_nodes(cluster, {{1, 2}}));
  cluster.expect_copied_log({1, 2});
}

TEST(ColdCopy, is_not_undone_by_the_removed_learner_of_a_sole_voter) {
  CopiedCluster cluster({.voter_count = 1, .learner_count = 1});
  ASSERT_TRUE(cluster.remove_member(2, 2s));
  cluster.put_copy_back({1});
  ASSERT_TRUE(recover_nodes(cluster, {{1}}));
  cluster.expect_copied_log({1});
}

TEST(ColdCopy, is_not_undone_by_a_former_directory_and_configuration_after_a_restart_of_all_voters) {
  CopiedCluster cluster({});
  const SimulatedDisk::Files abandoned_files = cluster.get_node(1).disk.get_files();
  cluster.put_copy_back({1, 2, 3});
  ASSERT_TRUE(recover_nodes(cluster, {{1, 2, 3}}));
  cluster.expect_copied_log({1, 2, 3});

  cluster.restart_all_nodes();
  cluster.get_node(1).settings.cluster_id = 0;
  cluster.restart_with_foreign_files(1, abandoned_files);
  cluster.run_for(1s);
  EXPECT_THAT(cluster.get_node(1).refusal, HasSubstr("a majority of the configured voters belong to"));
  cluster.get_node(1).settings.cluster_id = cluster.get_node(2).settings.cluster_id;
  cluster.get_node(1).disk.restore_files({});
  cluster.expect_copied_log({1, 2, 3});
}

TEST(ColdCopy, replaces_the_later_logs_of_members_only_on_request) {
  CopiedCluster cluster({.voter_count = 4});
  cluster.put_copy_back({1});
  const SimulatedDisk::Files later_files = cluster.get_node(2).disk.get_files();
  EXPECT_THAT(recover_nodes(cluster, {cluster.copied_ids, 1}).value().loss_reasons,
              ElementsAre("nodes [2, 3, 4] hold commits that this log lacks"));
  cluster.expect_copied_log(cluster.copied_ids);

  EXPECT_THAT([&] { cluster.restart_with_files(2, later_files); },
              ThrowsMessage<InputError>(HasSubstr("but the configuration has cluster_id")));
}

}  // namespace
}  // namespace twinrender
