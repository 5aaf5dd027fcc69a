#include <gmock/gmock.h>

#include "consensus/seed_range.h"
#include "consensus/test_cluster.h"
#include "logic/consensus/peer_messages.h"
#include "logic/consensus/storage_format.h"

namespace twinrender {
namespace {

Term get_term(TestCluster& cluster, NodeId id) {
  return cluster.get_node(id).consensus->get_status().term;
}

std::vector<NodeId> get_other_ids(const TestCluster& cluster, NodeId id) {
  std::vector<NodeId> ids = cluster.get_node_ids();
  std::erase(ids, id);
  return ids;
}

class DegradedNode : public testing::TestWithParam<NodeId> {};

TEST_P(DegradedNode, leader_with_a_blocked_disk_is_replaced_once_without_a_long_gap) {
  for (const std::uint64_t seed : get_seed_range(20)) {
    TestCluster cluster({.seed = seed, .voter_count = GetParam()});
    cluster.run_for(1s);
    const NodeId blocked_id = cluster.get_leader_id();
    const Term term = get_term(cluster, blocked_id);
    TestCluster::Node& node = cluster.get_node(blocked_id);
    node.disk.set_blocked(true);
    for (const TimePoint end_time = cluster.get_time() + 12s; cluster.get_time() < end_time;) {
      ASSERT_TRUE(cluster.wait_for_progress(get_other_ids(cluster, blocked_id), 100ms)) << "seed=" << seed;
    }
    EXPECT_EQ(get_term(cluster, cluster.get_leader_id()), term + 1);
    EXPECT_TRUE(node.consensus->get_diagnostics(cluster.get_time()).is_disk_blocked);
    node.disk.set_blocked(false);
    EXPECT_TRUE(cluster.wait_for_progress({blocked_id}, 1s));
  }
}

TEST_P(DegradedNode, disks_that_all_stall_in_turn_cause_few_elections) {
  TestCluster cluster({.voter_count = GetParam()});
  cluster.run_for(1s);
  const Term term = get_term(cluster, 1);
  // Each disk syncs all waiting writes every 450 ms, at its own phase.
  for (NodeId step = 0; step < 60 * 20; ++step) {
    for (const NodeId id : cluster.get_node_ids()) {
      cluster.get_node(id).disk.set_blocked((step + 3 * id) % 9 != 0);
    }
    cluster.run_for(50ms);
  }
  EXPECT_LE(get_term(cluster, 1), term + GetParam());
  EXPECT_GT(cluster.get_history_size(), 55 * 60);
}

TEST_P(DegradedNode, halted_leader_applies_nothing_more_and_blocks_no_restart) {
  TestCluster cluster({.voter_count = GetParam()});
  cluster.run_for(1s);
  const NodeId halted_id = cluster.get_leader_id();
  const std::vector<NodeId> other_ids = get_other_ids(cluster, halted_id);
  TestCluster::Node& node = cluster.get_node(halted_id);
  node.halt_count = node.applied_count + 1;
  ASSERT_TRUE(cluster.run_until([&] { return node.consensus->get_status().is_halted; }, 50ms));
  EXPECT_TRUE(cluster.wait_for_progress(other_ids, 250ms));
  for (const NodeId id : other_ids) {
    cluster.start_node(id);
  }
  EXPECT_TRUE(cluster.wait_for_progress(other_ids, 1s));
  EXPECT_EQ(node.applied_count, node.halt_count);
  EXPECT_FALSE(cluster.is_caught_up(halted_id));
}

TEST_P(DegradedNode, transferee_that_cannot_receive_deposes_only_one_leader) {
  TestCluster cluster({.voter_count = GetParam()});
  cluster.run_for(1s);
  const NodeId leader_id = cluster.get_leader_id();
  const Term term = get_term(cluster, leader_id);
  NodeId transferee_id = 0;
  for (const NodeId id : cluster.get_node_ids()) {
    cluster.get_node(id).observe_message = [&, id](const Bytes& encoding) {
      if (transferee_id == 0 && std::holds_alternative<VoteRequest>(decode_peer_message(encoding).value().body)) {
        transferee_id = id;
        for (const NodeId sender_id : cluster.get_node_ids()) {
          cluster.network.blocked_links.insert({sender_id, id});
        }
      }
    };
  }
  cluster.get_node(leader_id).consensus->transfer_leadership(cluster.get_time());
  cluster.run_for(20s);
  ASSERT_NE(transferee_id, 0);
  EXPECT_LE(get_term(cluster, leader_id), term + 2);
  cluster.network = {};
  EXPECT_TRUE(cluster.wait_for_progress(cluster.get_node_ids(), 200ms));
  EXPECT_LE(get_term(cluster, leader_id), term + 2);
}

INSTANTIATE_TEST_SUITE_P(VoterCount, DegradedNode, testing::Values(3, 5), testing::PrintToStringParamName());

TEST(HeldSnapshot, completes_once_the_state_machine_continues) {
  TestCluster cluster({.snapshot_interval_entry_count = 20});
  TestCluster::Node& node = cluster.get_node(1);
  node.is_snapshot_held = true;
  cluster.run_for(3s);
  EXPECT_FALSE(node.disk.get_files().contains(snapshot_file_name));
  node.is_snapshot_held = false;
  cluster.run_for(200ms);
  EXPECT_TRUE(node.disk.get_files().contains(snapshot_file_name));
  EXPECT_TRUE(cluster.wait_for_progress({1, 2, 3}, 100ms));
}

/// The time per 256 KiB chunk in ms, the one-way delay in ms, and the percentage of lost and of duplicated messages.
class SlowLink : public testing::TestWithParam<std::tuple<int, int, int>> {};

TEST_P(SlowLink, snapshot_copy_finishes_while_the_source_takes_newer_snapshots) {
  const auto [chunk_time_ms, delay_ms, fault_percent] = GetParam();
  constexpr int chunk_count = 12;
  TestCluster cluster({.learner_count = 1, .snapshot_interval_entry_count = 30, .snapshot_size = chunk_count << 18U});
  cluster.stop_node(4);
  cluster.run_for(2s);
  cluster.get_node(4).ingress = {chunk_time_ms * Duration(1ms) / (1 << 18U), delay_ms * 1ms, fault_percent};
  cluster.start_node(4);
  EXPECT_TRUE(cluster.wait_for_progress({4}, 5s + 4 * chunk_count * (chunk_time_ms + delay_ms) * 1ms));
  EXPECT_EQ(cluster.get_node(4).restored_snapshot_count, 1);
}

INSTANTIATE_TEST_SUITE_P(All, SlowLink,
                         testing::Combine(testing::Values(70, 1000), testing::Values(0, 600), testing::Values(0, 20)));

TEST(SoleVoter, refuses_to_start_without_any_one_of_its_log_files) {
  for (const std::uint64_t snapshot_interval_entry_count : {100, 1000}) {
    TestCluster cluster({.voter_count = 1, .snapshot_interval_entry_count = snapshot_interval_entry_count});
    cluster.run_for(4s);
    cluster.start_node(1);
    cluster.run_for(500ms);
    const SimulatedDisk::Files files = cluster.get_node(1).disk.get_files();
    const auto expect_refusal = [&](std::string_view prefix) {
      SimulatedDisk::Files remaining_files = files;
      std::erase_if(remaining_files, [&](const auto& file) { return file.first.starts_with(prefix); });
      EXPECT_THAT([&] { cluster.restart_with_files(1, remaining_files); },
                  testing::ThrowsMessage<DiskError>(testing::HasSubstr("is missing")))
          << "prefix=" << prefix;
    };
    expect_refusal("log-");
    for (const auto& [name, data] : files) {
      if (name != identity_file_name) {
        expect_refusal(name);
      }
    }
  }
}

}  // namespace
}  // namespace twinrender
