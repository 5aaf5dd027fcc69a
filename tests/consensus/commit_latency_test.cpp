// The cost of the quorums, in virtual time. docs/storage.md has the printed figures.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "consensus/test_cluster.h"

namespace twinrender {
namespace {

/// Returns the median time from a leader's append to its commit. Messages take 0.5 to 2 ms and syncs 1 to 4 ms. With
/// has_zones, the voters alternate between three zones, which add round trips of 10 and 20 ms from the leader's.
Duration measure_commit_latency(NodeId voter_count, bool has_zones, SafetyRule disabled_rule = SafetyRule::none) {
  TestCluster cluster({.voter_count = voter_count, .disabled_rule = disabled_rule});
  cluster.run_for(1s);
  const NodeId leader_id = cluster.get_leader_id();
  const auto get_zone = [&](NodeId id) { return static_cast<int>((id + voter_count - leader_id) % voter_count % 3); };
  for (const NodeId sender_id : cluster.get_node_ids()) {
    for (const NodeId receiver_id : cluster.get_node_ids()) {
      const bool is_remote = has_zones && get_zone(sender_id) != get_zone(receiver_id);
      cluster.network.added_delays[{sender_id, receiver_id}] =
          is_remote ? 5ms * (get_zone(sender_id) + get_zone(receiver_id)) : 0ms;
    }
  }
  const Consensus& leader = *cluster.get_node(leader_id).consensus;
  std::vector<Duration> latencies;
  while (latencies.size() < 1000) {
    const LogIndex index = leader.get_status().last_index + 1;
    EXPECT_TRUE(cluster.run_until([&] { return leader.get_status().last_index >= index; }, 1s));
    const TimePoint start_time = cluster.get_time();
    EXPECT_TRUE(cluster.run_until([&] { return leader.get_status().applied_index >= index; }, 1s));
    latencies.push_back(cluster.get_time() - start_time);
  }
  std::ranges::sort(latencies);
  const Duration median = latencies[latencies.size() / 2];
  fmt::print("voter_count={} has_zones={} uses_majority={}: p50 {:.1f} ms, p99 {:.1f} ms\n", voter_count, has_zones,
             disabled_rule != SafetyRule::none, median / 1.0ms, latencies[latencies.size() * 99 / 100] / 1.0ms);
  return median;
}

TEST(CommitLatency, grows_by_under_two_milliseconds_in_one_zone) {
  const Duration latency_of_three = measure_commit_latency(3, false);
  for (const NodeId voter_count : {4, 5, 6}) {
    EXPECT_LT(measure_commit_latency(voter_count, false), latency_of_three + 2ms);
  }
}

TEST(CommitLatency, of_six_voters_in_three_zones_awaits_only_the_nearest_other_zone) {
  const Duration latency_of_three = measure_commit_latency(3, true);
  EXPECT_LT(measure_commit_latency(6, true), latency_of_three + 2ms);
}

TEST(CommitLatency, of_five_voters_in_three_zones_grows_by_under_two_milliseconds) {
  const Duration majority_latency = measure_commit_latency(5, true, SafetyRule::quorum_overlap);
  EXPECT_LT(measure_commit_latency(5, true), majority_latency + 2ms);
}

}  // namespace
}  // namespace twinrender
