// The bandwidth of replication, and the relay of entries from followers to learners.
#include <gtest/gtest.h>

#include "consensus/test_cluster.h"
#include "logic/consensus/storage_format.h"

namespace twinrender {
namespace {

constexpr NodeId voter_count = 5;
constexpr NodeId learner_count = 10;
constexpr NodeId first_learner_id = voter_count + 1;

/// Runs cluster, and returns the most entries by which a running learner has trailed the committed history.
std::size_t measure_learner_lag(TestCluster& cluster, Duration duration) {
  std::size_t lag = 0;
  for (const TimePoint end_time = cluster.get_time() + duration; cluster.get_time() < end_time; cluster.run_for(5ms)) {
    for (NodeId id = first_learner_id; id <= voter_count + learner_count; ++id) {
      lag = std::max(lag, cluster.get_history_size() - cluster.get_node(id).applied_count);
    }
  }
  return lag;
}

TEST(Replication, ten_learners_follow_entries_of_140_kb_at_500_mbit_per_s) {
  TestCluster cluster({.voter_count = voter_count, .learner_count = learner_count, .entry_size = 140'000});
  cluster.run_for(1s);
  cluster.network.time_per_byte = 16ns;
  const std::size_t history_size = cluster.get_history_size();
  EXPECT_LE(measure_learner_lag(cluster, 2s), 1U);
  EXPECT_GE(cluster.get_history_size() - history_size, 118U);
}

TEST(Replication, paused_follower_gets_each_entry_once) {
  constexpr std::size_t entry_size = 100'000;
  TestCluster cluster({.entry_size = entry_size});
  cluster.run_for(1s);
  const NodeId leader_id = cluster.get_leader_id();
  const std::uint64_t byte_count = cluster.get_node(leader_id).sent_byte_count;
  cluster.pause_node(leader_id % 3 + 1, 300ms);
  cluster.run_for(1s);
  EXPECT_LE(cluster.get_node(leader_id).sent_byte_count - byte_count, 2 * (ticks_per_second + 2) * entry_size);
}

TEST(Replication, replay_continues_at_timeouts_and_not_at_messages) {
  TestCluster cluster({.snapshot_interval_entry_count = 10'000, .entry_size = 100'000});
  cluster.run_for(1s);
  cluster.start_node(1);
  TestCluster::Node& node = cluster.get_node(1);
  const std::uint64_t applied_count = node.applied_count;
  node.consensus->handle_message(cluster.get_time(), 2, {});
  EXPECT_EQ(node.applied_count, applied_count);
  ASSERT_LE(node.consensus->get_deadline(), cluster.get_time());
  node.consensus->handle_timeout(cluster.get_time());
  EXPECT_GT(node.applied_count, applied_count);
}

class RelayTest : public testing::Test {
 protected:
  RelayTest() { cluster.run_for(1s); }

  TestCluster cluster{{.voter_count = voter_count, .learner_count = learner_count}};
};

TEST_F(RelayTest, learners_of_a_stopped_follower_lag_by_a_few_entries) {
  cluster.stop_node(cluster.get_leader_id() % voter_count + 1);
  EXPECT_LE(measure_learner_lag(cluster, 1s), 5U);
  EXPECT_LE(measure_learner_lag(cluster, 1s), 1U);
}

TEST_F(RelayTest, learner_that_no_follower_reaches_gets_the_log_from_the_leader) {
  for (NodeId id = 1; id <= voter_count; ++id) {
    if (id != cluster.get_leader_id()) {
      cluster.network.blocked_links.insert({id, first_learner_id});
    }
  }
  cluster.run_for(1s);
  EXPECT_LE(measure_learner_lag(cluster, 5s), 1U);
}

TEST(Replication, learners_that_restart_together_return_to_their_followers) {
  constexpr std::size_t entry_size = 20'000;
  for (Duration downtime = 700ms; downtime <= 1200ms; downtime += 100ms) {
    TestCluster cluster({.voter_count = voter_count, .learner_count = learner_count, .entry_size = entry_size});
    cluster.run_for(500ms);
    for (NodeId id = first_learner_id; id <= voter_count + learner_count; ++id) {
      cluster.stop_node(id);
    }
    cluster.run_for(downtime);
    for (NodeId id = first_learner_id; id <= voter_count + learner_count; ++id) {
      cluster.start_node(id);
    }
    cluster.run_for(500ms);
    const NodeId leader_id = cluster.get_leader_id();
    const std::uint64_t byte_count = cluster.get_node(leader_id).sent_byte_count;
    EXPECT_LE(measure_learner_lag(cluster, 10 * tick_period), 1U);
    const std::uint64_t copy_count = (cluster.get_node(leader_id).sent_byte_count - byte_count) / (10 * entry_size);
    EXPECT_LE(copy_count, voter_count) << "downtime_ms=" << downtime / 1ms;
  }
}

TEST_F(RelayTest, all_learners_follow_a_new_leader) {
  cluster.stop_node(cluster.get_leader_id());
  const std::size_t history_size = cluster.get_history_size();
  EXPECT_LE(measure_learner_lag(cluster, 1s), 2U);
  EXPECT_GE(cluster.get_history_size() - history_size, 40U);
}

TEST(Snapshot, of_many_parts_finishes_within_few_expensive_entries) {
  TestCluster cluster({});
  TestCluster::Node& node = cluster.get_node(3);
  node.apply_time_per_entry = 80ms;
  ASSERT_TRUE(cluster.run_until([&] { return node.remaining_part_count > 0; }, 10s));
  node.remaining_part_count = 96;
  const Duration start_apply_time = node.get_total_apply_time();
  ASSERT_TRUE(cluster.run_until([&] { return node.remaining_part_count == 0; }, 10s));
  EXPECT_LT(node.get_total_apply_time() - start_apply_time, 600ms);
}

TEST(Snapshot, bounds_the_time_that_a_restart_spends_on_expensive_entries) {
  TestCluster cluster({.snapshot_interval_entry_count = ConsensusSettings{}.snapshot_interval_entry_count});
  TestCluster::Node& node = cluster.get_node(3);
  node.apply_time_per_entry = 15ms;
  cluster.run_for(10s);
  for (int round = 0; round < 20; ++round) {
    cluster.run_for(500ms);
    const std::uint64_t snapshot_index =
        decode_snapshot(node.disk.read_file(snapshot_file_name)).value().position.index;
    EXPECT_LT(node.apply_time_per_entry * (node.consensus->get_status().applied_index - snapshot_index), 2s);
  }
}

}  // namespace
}  // namespace twinrender
