#include <fmt/core.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <span>

#include "consensus/seed_range.h"
#include "consensus/test_cluster.h"
#include "logic/consensus/peer_messages.h"

namespace twinrender {
namespace {

class Failover : public testing::TestWithParam<NodeId> {
 protected:
  struct Distribution {
    Duration median;
    Duration maximum;
  };
  /// Receives the id of the leader.
  using Fault = std::function<void(TestCluster&, NodeId)>;

  /// Measures the time from the fault until all nodes but the earlier leader have applied an entry submitted after it.
  static Distribution measure_failover(const Fault& inject_fault) {
    std::vector<Duration> durations;
    for (const std::uint64_t seed : get_seed_range(200)) {
      TestCluster cluster({.seed = seed, .voter_count = GetParam(), .learner_count = 1});
      cluster.network.delay_max = 5ms;
      for (const NodeId id : cluster.get_node_ids()) {
        cluster.get_node(id).disk.set_latency(1ms, 12ms);
      }
      cluster.run_for(700ms + Duration(cluster.random() % Duration(200ms).count()));
      const NodeId leader_id = cluster.get_leader_id();
      const TimePoint start_time = cluster.get_time();
      inject_fault(cluster, leader_id);
      std::vector<NodeId> ids = cluster.get_node_ids();
      std::erase_if(ids, [&](NodeId id) { return id == leader_id || !cluster.get_node(id).consensus; });
      EXPECT_TRUE(cluster.wait_for_progress(ids, 2s)) << "seed " << seed;
      durations.push_back(cluster.get_time() - start_time);
    }
    std::ranges::sort(durations);
    const auto get_quantile = [&](double share) { return durations[share * (durations.size() - 1)]; };
    fmt::print("{} seeds: p50 {} ms, p99 {} ms, p99.9 {} ms, maximum {} ms\n", durations.size(),
               get_quantile(0.5) / 1ms, get_quantile(0.99) / 1ms, get_quantile(0.999) / 1ms, durations.back() / 1ms);
    return {get_quantile(0.5), durations.back()};
  }

  static void expect_invisible_failover(const Fault& inject_fault) {
    const Distribution distribution = measure_failover(inject_fault);
    EXPECT_LE(distribution.median, 200ms);
    EXPECT_LE(distribution.maximum, 350ms);
  }
};

TEST_P(Failover, after_leader_kill) {
  expect_invisible_failover([](TestCluster& cluster, NodeId id) { cluster.stop_node(id); });
}

TEST_P(Failover, after_leader_pause) {
  expect_invisible_failover([](TestCluster& cluster, NodeId id) { cluster.pause_node(id, 5s); });
}

TEST_P(Failover, when_the_first_successor_lags) {
  const Distribution distribution = measure_failover([](TestCluster& cluster, NodeId id) {
    cluster.network.blocked_links.insert({id, id % GetParam() + 1});
    cluster.run_for(20ms);
    cluster.stop_node(id);
    cluster.network.blocked_links.clear();
  });
  EXPECT_LE(distribution.maximum, 350ms);
}

TEST_P(Failover, when_the_leader_can_only_send) {
  const Distribution distribution = measure_failover([](TestCluster& cluster, NodeId id) {
    for (const NodeId sender_id : cluster.get_node_ids()) {
      cluster.network.blocked_links.insert({sender_id, id});
    }
  });
  EXPECT_LE(distribution.maximum, 500ms);
}

TEST_P(Failover, after_leadership_transfer) {
  const Distribution distribution = measure_failover(
      [](TestCluster& cluster, NodeId id) { cluster.get_node(id).consensus->transfer_leadership(cluster.get_time()); });
  EXPECT_LE(distribution.maximum, 150ms);
}

TEST_P(Failover, after_cold_restart) {
  const Distribution distribution = measure_failover([](TestCluster& cluster, NodeId /*leader_id*/) {
    for (const NodeId id : cluster.get_node_ids()) {
      cluster.start_node(id);
    }
  });
  EXPECT_LE(distribution.maximum, 1s);
}

struct StallResult {
  std::uint64_t term_increase = 0;
  int pre_vote_count = 0;  ///< Except within 1 s of a transfer, whose election may wait for a stalled disk.
};

/// Pauses nodes for 50 ms in each of 1,000 rounds, and stalls their disks in every 50th.
StallResult run_stalls(const ClusterSettings& settings, Duration disk_stall_min, Duration disk_stall_max) {
  TestCluster cluster(settings);
  cluster.run_for(1s);
  const std::uint64_t term = cluster.get_node(1).consensus->get_status().term;
  StallResult result;
  TimePoint transfer_end_time = distant_past;
  for (const NodeId id : cluster.get_node_ids()) {
    cluster.get_node(id).observe_message = [&](const Bytes& message) {
      const PeerMessage decoded = decode_peer_message(message).value();
      const auto* request = std::get_if<VoteRequest>(&decoded.body);
      if (std::holds_alternative<TransferRequest>(decoded.body)) {
        transfer_end_time = cluster.get_time() + 1s;
      } else if (request != nullptr && request->is_pre_vote && cluster.get_time() >= transfer_end_time) {
        ++result.pre_vote_count;
      }
    };
  }
  for (int round = 0; round < 1000; ++round) {
    for (const NodeId id : cluster.get_node_ids()) {
      cluster.get_node(id).disk.set_latency(round % 50 == 0 ? disk_stall_min : 1ms,
                                            round % 50 == 0 ? disk_stall_max : 4ms);
      if (cluster.random() % 2 == 0) {
        cluster.pause_node(id, 50ms);
      }
    }
    cluster.run_for(80ms + Duration(cluster.random() % Duration(50ms).count()));
  }
  result.term_increase = cluster.get_node(1).consensus->get_status().term - term;
  return result;
}

TEST_P(Failover, does_not_happen_on_scheduling_or_disk_stalls) {
  for (const std::uint64_t seed : get_seed_range(10)) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    const ClusterSettings settings{.seed = seed, .voter_count = GetParam()};
    EXPECT_EQ(run_stalls(settings, 400ms, 400ms).term_increase, 0);
    EXPECT_EQ(run_stalls(settings, 1ms, 150ms).term_increase, 0);
    // A leader whose disk alone stalls for 200 ms transfers leadership, but no follower may time out.
    const StallResult result = run_stalls(settings, 1ms, 400ms);
    EXPECT_EQ(result.pre_vote_count, 0);
    // Each disk remembers a stall for 30 s, and the run takes 105 s.
    EXPECT_LE(result.term_increase, 4);
  }
}

TEST_P(Failover, takes_one_term_on_slow_disks) {
  for (const std::uint64_t seed : get_seed_range(100)) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    TestCluster cluster({.seed = seed, .voter_count = GetParam()});
    const Duration latency = 30ms + 20ms * (seed % 5);
    for (const NodeId id : cluster.get_node_ids()) {
      cluster.get_node(id).disk.set_latency(latency - 5ms, latency);
    }
    ASSERT_TRUE(cluster.wait_for_progress(cluster.get_node_ids(), 10s));
    cluster.run_for(3s + Duration(cluster.random() % Duration(1s).count()));
    std::vector<NodeId> ids = cluster.get_node_ids();
    const NodeId leader_id = cluster.get_leader_id();
    const std::uint64_t term = cluster.get_node(leader_id).consensus->get_status().term;
    cluster.stop_node(leader_id);
    std::erase(ids, leader_id);
    // The election timeout, and one sync each for the term, the barrier and an entry.
    EXPECT_TRUE(cluster.wait_for_progress(ids, 200ms + 3 * latency));
    EXPECT_EQ(cluster.get_node(ids.front()).consensus->get_status().term, term + 1);
  }
}

TEST_P(Failover, completes_on_disks_that_take_half_a_second) {
  TestCluster cluster({.voter_count = GetParam()});
  for (const NodeId id : cluster.get_node_ids()) {
    cluster.get_node(id).disk.set_latency(400ms, 500ms);
  }
  EXPECT_TRUE(cluster.wait_for_progress(cluster.get_node_ids(), 15s));
}

INSTANTIATE_TEST_SUITE_P(VoterCount, Failover, testing::Values(3, 4, 5, 6), testing::PrintToStringParamName());

TEST(CommitNotice, learner_applies_one_network_delay_after_the_leader_despite_its_slow_disk) {
  TestCluster cluster({.voter_count = 5, .learner_count = 1});
  cluster.run_for(1s);
  const NodeId leader_id = cluster.get_leader_id();
  cluster.stop_node(leader_id % 5 + 1);
  cluster.get_node(6).disk.set_latency(100ms, 100ms);
  for (int round = 0; round < 300; ++round) {
    const std::uint64_t count = cluster.get_node(leader_id).applied_count + 1;
    ASSERT_TRUE(cluster.run_until([&] { return cluster.get_node(leader_id).applied_count >= count; }, 25ms));
    ASSERT_TRUE(cluster.run_until([&] { return cluster.get_node(6).applied_count >= count; }, 2001us));
  }
}

TEST(SlowLeader, yields_to_the_follower_that_reaches_a_majority_without_it) {
  TestCluster cluster({.voter_count = 5});
  cluster.run_for(1s);
  const auto get_id = [leader_id = cluster.get_leader_id()](NodeId offset) { return (leader_id + offset - 1) % 5 + 1; };
  for (const NodeId sender_id : {get_id(2), get_id(3)}) {
    cluster.network.blocked_links.insert({{sender_id, get_id(0)}, {sender_id, get_id(1)}});
  }
  cluster.run_for(500ms);
  cluster.get_node(get_id(0)).disk.set_latency(400ms, 400ms);
  EXPECT_TRUE(cluster.run_until([&] { return cluster.get_leader_id() == get_id(4); }, 500ms));
  EXPECT_TRUE(cluster.wait_for_progress({get_id(2), get_id(3), get_id(4)}, 100ms));
}

TEST(SlowLeader, stays_if_every_majority_needs_it) {
  TestCluster cluster({});
  cluster.run_for(1s);
  const NodeId leader_id = cluster.get_leader_id();
  const auto term = cluster.get_node(leader_id).consensus->get_status().term;
  cluster.stop_node(leader_id % 3 + 1);
  cluster.get_node(leader_id).disk.set_latency(400ms, 400ms);
  cluster.run_for(3s);
  EXPECT_EQ(cluster.get_leader_id(), leader_id);
  EXPECT_EQ(cluster.get_node(leader_id).consensus->get_status().term, term);
}

/// Raises the delay of links to delay in steps that start no election.
void add_delay(TestCluster& cluster, Duration delay, const std::function<bool(NodeId, NodeId)>& is_slow_link) {
  constexpr int step_count = 50;
  for (int step = 1; step <= step_count; ++step) {
    for (const NodeId sender_id : cluster.get_node_ids()) {
      for (const NodeId receiver_id : cluster.get_node_ids()) {
        if (is_slow_link(sender_id, receiver_id)) {
          cluster.network.added_delays[{sender_id, receiver_id}] = delay * step / step_count;
        }
      }
    }
    cluster.run_for(30ms);
  }
}

TEST_P(Failover, moves_leadership_once_from_behind_a_slow_link) {
  for (const Duration delay : {110ms, 250ms, 500ms, 900ms}) {
    for (const auto& directions : {std::pair(true, true), {true, false}, {false, true}}) {
      const bool is_outbound = directions.first;
      const bool is_inbound = directions.second;
      SCOPED_TRACE(fmt::format("delay_ms={} is_outbound={} is_inbound={}", delay / 1ms, is_outbound, is_inbound));
      TestCluster cluster({.voter_count = GetParam()});
      cluster.run_for(1s);
      const NodeId slow_id = cluster.get_leader_id();
      const auto term = cluster.get_node(slow_id).consensus->get_status().term;
      add_delay(cluster, is_outbound && is_inbound ? delay : 2 * delay, [=](NodeId sender_id, NodeId receiver_id) {
        return (is_outbound && sender_id == slow_id) || (is_inbound && receiver_id == slow_id);
      });
      cluster.run_for(1s + 8 * delay);
      std::vector<NodeId> ids = cluster.get_node_ids();
      std::erase(ids, slow_id);
      EXPECT_TRUE(cluster.wait_for_progress(ids, 50ms));
      cluster.run_for(40s);
      EXPECT_EQ(cluster.get_node(ids.front()).consensus->get_status().term, term + 1);
    }
  }
}

TEST_P(Failover, moves_leadership_again_if_the_same_link_slows_twice) {
  TestCluster cluster({.voter_count = GetParam()});
  cluster.run_for(1s);
  const NodeId slow_id = cluster.get_leader_id();
  for (const Duration delay : {150ms, 500ms}) {
    ASSERT_EQ(cluster.get_leader_id(), slow_id);
    add_delay(cluster, delay,
              [&](NodeId sender_id, NodeId receiver_id) { return sender_id == slow_id || receiver_id == slow_id; });
    cluster.run_for(1s + 8 * delay);
    std::vector<NodeId> ids = cluster.get_node_ids();
    std::erase(ids, slow_id);
    EXPECT_TRUE(cluster.wait_for_progress(ids, 50ms));
    ASSERT_NE(cluster.get_leader_id(), slow_id) << "delay_ms=" << delay / 1ms;
    cluster.network.added_delays.clear();
    cluster.run_for(2s);
    cluster.get_node(cluster.get_leader_id()).consensus->transfer_leadership(cluster.get_time(), slow_id);
    cluster.run_for(1s);
  }
}

TEST_P(Failover, does_not_happen_if_all_links_or_all_disks_are_slow) {
  for (const bool are_links_slow : {true, false}) {
    TestCluster cluster({.voter_count = GetParam()});
    cluster.network.delay_max = 40ms;
    cluster.run_for(3s);
    const NodeId leader_id = cluster.get_leader_id();
    const auto term = cluster.get_node(leader_id).consensus->get_status().term;
    add_delay(cluster, 150ms, [&](NodeId, NodeId) { return are_links_slow; });
    for (const NodeId id : cluster.get_node_ids()) {
      cluster.get_node(id).disk.set_latency(are_links_slow ? 1ms : 170ms, are_links_slow ? 2ms : 180ms);
    }
    cluster.run_for(60s);
    EXPECT_EQ(cluster.get_node(leader_id).consensus->get_status().term, term) << "are_links_slow=" << are_links_slow;
  }
}

TEST(SlowLeader, stays_behind_a_slow_link_if_the_followers_are_no_majority) {
  TestCluster cluster({});
  cluster.run_for(1s);
  const NodeId leader_id = cluster.get_leader_id();
  const auto term = cluster.get_node(leader_id).consensus->get_status().term;
  cluster.stop_node(leader_id % 3 + 1);
  add_delay(cluster, 250ms,
            [&](NodeId sender_id, NodeId receiver_id) { return sender_id == leader_id || receiver_id == leader_id; });
  cluster.run_for(20s);
  EXPECT_EQ(cluster.get_leader_id(), leader_id);
  EXPECT_EQ(cluster.get_node(leader_id).consensus->get_status().term, term);
}

/// Slows the disks of three of five voters. Returns the ids of the leader, the other fast voter and the slow ones.
std::vector<NodeId> slow_down_majority(TestCluster& cluster) {
  cluster.run_for(1s);
  std::vector<NodeId> ids = cluster.get_node_ids();
  std::ranges::rotate(ids, std::ranges::find(ids, cluster.get_leader_id()));
  for (const NodeId id : std::span(ids).subspan(2)) {
    cluster.get_node(id).disk.set_latency(300ms, 600ms);
  }
  return ids;
}

TEST(SlowMajority, keeps_the_first_leader_that_all_voters_follow) {
  // In these, pre-votes that waited for a sync deposed one winner after another.
  std::vector<std::uint64_t> seeds{695, 1140, 1898};
  std::ranges::copy(get_seed_range(30), std::back_inserter(seeds));
  for (const std::uint64_t seed : seeds) {
    TestCluster cluster({.seed = seed, .voter_count = 5});
    const std::vector<NodeId> ids = slow_down_majority(cluster);
    const auto get_status = [&](NodeId id) { return cluster.get_node(id).consensus->get_status(); };
    const auto first_term = get_status(ids[0]).term;
    cluster.get_node(ids[0]).consensus->transfer_leadership(cluster.get_time());
    // Until every voter has heard the winner, one may still win a pre-vote for the next term and depose it.
    const auto has_common_leader = [&] {
      const auto first = get_status(ids[0]);
      return first.term > first_term && first.leader_id != 0 && std::ranges::all_of(ids, [&](NodeId id) {
               return get_status(id).term == first.term && get_status(id).leader_id == first.leader_id;
             });
    };
    ASSERT_TRUE(cluster.run_until(has_common_leader, 5s)) << "seed " << seed;
    const NodeId leader_id = get_status(ids[0]).leader_id;
    const auto term = get_status(leader_id).term;
    cluster.run_for(5s);
    EXPECT_EQ(get_status(leader_id).term, term) << "seed " << seed;
  }
}

TEST(SlowMajority, commits_although_each_fast_voter_seems_a_better_leader_to_the_other) {
  for (const std::uint64_t seed : get_seed_range(10)) {
    TestCluster cluster({.seed = seed, .voter_count = 5});
    const std::vector<NodeId> ids = slow_down_majority(cluster);
    cluster.network.blocked_links = {{ids[2], ids[0]}, {ids[3], ids[1]}};
    const std::size_t history_size = cluster.get_history_size();
    cluster.run_for(60s);
    EXPECT_GE(cluster.get_history_size() - history_size, 45 * ticks_per_second) << "seed " << seed;
  }
}

}  // namespace
}  // namespace twinrender
