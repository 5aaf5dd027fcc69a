#include <gtest/gtest.h>

#include "consensus/seed_range.h"
#include "consensus/test_cluster.h"
#include "logic/consensus/log_store.h"
#include "logic/consensus/peer_messages.h"

namespace twinrender {
namespace {

/// Three voters, of which one has been isolated for so long that it needs a snapshot.
struct LaggingCluster : TestCluster {
  LaggingCluster(std::uint64_t seed, std::size_t snapshot_size, bool was_leader = false)
      : TestCluster({.seed = seed, .snapshot_interval_entry_count = 10, .snapshot_size = snapshot_size}) {
    run_for(1s);
    lagging_id = was_leader ? get_leader_id() : get_leader_id() % 3 + 1;
    isolate_node(lagging_id);
    if (was_leader) {
      // Its uncommitted entries reach beyond the snapshot that it will copy.
      Node& node = get_node(lagging_id);
      for (int count = 0; count < 300; ++count) {
        node.consensus->submit_entry(node.read_clock(), Bytes(ClusterSettings{}.entry_size));
      }
    }
    run_for(1500ms);
    leader_id = get_leader_id();
    other_id = 6 - leader_id - lagging_id;
    network = {};
  }

  NodeId lagging_id = 0;
  NodeId leader_id = 0;
  NodeId other_id = 0;
};

/// Kills the leader after id has measured a congested link to it, and then ends the congestion.
void kill_source_of_slow_copy(TestCluster& cluster, NodeId id) {
  TestCluster::Node& node = cluster.get_node(id);
  node.ingress.time_per_byte = 8us;
  bool has_received_chunk = false;
  node.observe_message = [&](const Bytes& message) {
    const PeerMessage decoded = decode_peer_message(message).value();
    const auto* request = std::get_if<CopyRequest>(&decoded.body);
    has_received_chunk = has_received_chunk || (request != nullptr && request->snapshot_offset > 0);
  };
  EXPECT_TRUE(cluster.run_until([&] { return has_received_chunk; }, 120s));
  node.observe_message = nullptr;
  cluster.stop_node(cluster.get_leader_id());
  node.ingress = {};
  node.inbox.clear();
}

TEST(SnapshotCopy, crash_at_any_step_keeps_the_earlier_log_or_the_snapshot) {
  for (const bool was_leader : {false, true}) {
    for (Duration delay{}; delay < 100ms; delay += 500us) {
      SCOPED_TRACE(testing::Message() << "was_leader=" << was_leader << " delay_us=" << delay / 1us);
      LaggingCluster cluster(delay / 500us, 16, was_leader);
      TestCluster::Node& node = cluster.get_node(cluster.lagging_id);
      const LogPosition earlier_position = LogStore(node.disk).get_log().get_last_position();
      node.disk.set_latency(1ms, 40ms);
      ASSERT_TRUE(cluster.run_until([&] { return node.restored_snapshot_count > 0; }, 1s));
      cluster.run_for(delay);
      cluster.restart_with_files(cluster.lagging_id, node.disk.get_files());
      const LogStore store(node.disk);
      EXPECT_GE(store.get_log().get_last_position(), earlier_position);
      EXPECT_EQ(store.get_missing_files(), "");
      ASSERT_TRUE(cluster.wait_for_progress({cluster.lagging_id}, 1s));
      cluster.stop_node(cluster.other_id);
      ASSERT_TRUE(cluster.wait_for_progress({cluster.leader_id, cluster.lagging_id}, 2s));
    }
  }
}

TEST(SnapshotCopy, from_a_dead_leader_does_not_delay_the_election) {
  for (const std::uint64_t seed : get_seed_range(3)) {
    LaggingCluster cluster(seed, std::size_t{1} << 20U);
    kill_source_of_slow_copy(cluster, cluster.lagging_id);
    EXPECT_TRUE(cluster.wait_for_progress({cluster.lagging_id, cluster.other_id}, 1s)) << "seed=" << seed;
  }
}

TEST(SnapshotCopy, from_a_dead_leader_does_not_delay_the_election_after_an_abandoned_copy) {
  for (const std::uint64_t seed : get_seed_range(3)) {
    LaggingCluster cluster(seed, std::size_t{8} << 20U);
    TestCluster::Node& node = cluster.get_node(cluster.lagging_id);
    node.ingress.time_per_byte = 1600ns;
    cluster.run_for(2s);
    // The other voter campaigns in vain, which ends the copy. The next one starts 5 s later.
    cluster.isolate_node(cluster.leader_id);
    cluster.network.blocked_links.insert({cluster.lagging_id, cluster.other_id});
    cluster.run_for(5s);
    cluster.network = {};
    cluster.run_for(3s);
    const NodeId leader_id = cluster.get_leader_id();
    ASSERT_EQ(node.restored_snapshot_count, 0U) << "seed=" << seed;
    cluster.stop_node(leader_id);
    node.ingress = {};
    EXPECT_TRUE(cluster.wait_for_progress({cluster.lagging_id, 6 - cluster.lagging_id - leader_id}, 2s))
        << "seed=" << seed;
  }
}

TEST(SnapshotCopy, learner_changes_from_a_dead_leader_to_the_next) {
  TestCluster cluster({.learner_count = 1, .snapshot_size = std::size_t{1} << 20U});
  cluster.run_for(1s);
  cluster.isolate_node(4);
  cluster.run_for(5s);
  cluster.network = {};
  kill_source_of_slow_copy(cluster, 4);
  EXPECT_TRUE(cluster.wait_for_progress({4}, 1s));
}

TEST(SnapshotCopy, finishes_on_a_slow_link_while_a_partitioned_voter_campaigns) {
  TestCluster cluster({.voter_count = 5, .snapshot_size = std::size_t{1} << 20U});
  cluster.run_for(1s);
  const NodeId leader_id = cluster.get_leader_id();
  const NodeId lagging_id = leader_id % 5 + 1;
  cluster.isolate_node(lagging_id);
  cluster.run_for(5s);
  cluster.network.blocked_links = {{leader_id, lagging_id % 5 + 1}};
  cluster.get_node(lagging_id).ingress.time_per_byte = 8us;
  EXPECT_TRUE(cluster.wait_for_progress({lagging_id}, 60s));
}

TEST(SnapshotCopy, finishes_while_a_removed_voter_campaigns) {
  for (const bool knows_removal : {true, false}) {
    SCOPED_TRACE(testing::Message() << "knows_removal=" << knows_removal);
    TestCluster cluster({.snapshot_size = std::size_t{1} << 20U});
    cluster.run_for(1s);
    const NodeId lagging_id = cluster.get_leader_id() % 3 + 1;
    const NodeId removed_id = lagging_id % 3 + 1;
    const SimulatedDisk::Files old_files = cluster.get_node(lagging_id).disk.get_files();
    cluster.start_node(4);
    ASSERT_TRUE(cluster.add_member(TestCluster::make_member(4, true), 10s));
    cluster.isolate_node(removed_id);
    ASSERT_TRUE(cluster.remove_member(removed_id, 5s));
    cluster.run_for(1s);
    cluster.stop_node(lagging_id);
    cluster.run_for(5s);
    cluster.network = {};
    TestCluster::Node& node = cluster.get_node(lagging_id);
    node.ingress.time_per_byte = 8us;
    cluster.restart_with_files(lagging_id, knows_removal ? node.disk.get_files() : old_files);
    EXPECT_TRUE(cluster.wait_for_progress({lagging_id}, 60s));
  }
}

TEST(SnapshotCopy, finishes_on_a_slow_link_while_both_other_voters_campaign) {
  LaggingCluster cluster(1, std::size_t{1} << 20U);
  cluster.stop_node(cluster.lagging_id);
  cluster.network.blocked_links = {{cluster.leader_id, cluster.other_id}, {cluster.other_id, cluster.leader_id}};
  cluster.network.time_per_byte = 8us;
  cluster.restart_with_files(cluster.lagging_id, {});
  EXPECT_TRUE(cluster.wait_for_progress({cluster.lagging_id}, 60s)) << cluster.describe_nodes();
}

}  // namespace
}  // namespace twinrender
