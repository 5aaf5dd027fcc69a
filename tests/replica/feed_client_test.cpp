#include "edge/replica/feed_client.h"

#include <gtest/gtest.h>

#include "support/feed_cluster.h"

namespace twinrender {
namespace {

/// The edge is subscribed on its preferred node, which is a follower.
class FeedClientTest : public testing::Test, public FeedCluster {
 protected:
  FeedClientTest() {
    move_leader_from_first_node();
    for (SessionId session_id = 1; session_id <= 50; ++session_id) {
      client.submit_command(make_join(session_id, boot_id));
    }
    run_for(12s);
    EXPECT_EQ(client.get_active_connection(), 0U);
    take_longest_gap();
    skip_count = 0;
    initial = client.get_statistics();
  }

  [[nodiscard]] std::uint64_t count_snapshots() const {
    return client.get_statistics().snapshot_count - initial.snapshot_count;
  }

  void expect_failover_within(Duration gap_max) {
    run_for(1s);
    EXPECT_NE(client.get_active_connection(), 0U);
    EXPECT_LE(take_longest_gap(), gap_max);
    EXPECT_EQ(count_snapshots(), 1U);
    client.submit_command(make_tap(1, 1));
    run_for(50ms);
    EXPECT_EQ(version->find_session(1)->input_sequence, 1U);
  }

  FeedStatistics initial;
};

TEST_F(FeedClientTest, commands_cost_one_message_per_two_polls) {
  constexpr std::uint64_t input_count = 250;
  constexpr std::uint64_t ping_count = 4;
  const std::uint64_t message_count = nodes[0]->uplink.message_count;
  for (InputSequence sequence = 1; sequence <= input_count; ++sequence) {
    client.submit_command(make_tap(1, sequence, sequence - 1));
    run_for(4ms);
  }
  EXPECT_LE(nodes[0]->uplink.message_count - message_count, input_count / 2 + ping_count + 1);
  run_for(50ms);
  EXPECT_EQ(version->find_session(1)->input_sequence, input_count);
}

TEST_F(FeedClientTest, command_after_an_idle_period_leaves_at_the_next_poll) {
  for (InputSequence sequence = 1; sequence <= 17; ++sequence) {
    run_for(tick_period + 1ms);
    client.poll(now);
    const std::uint64_t message_count = nodes[0]->uplink.message_count;
    client.submit_command(make_tap(1, sequence, sequence - 1));
    client.poll(now);
    EXPECT_EQ(nodes[0]->uplink.message_count, message_count + 1);
  }
}

TEST_F(FeedClientTest, standby_costs_four_pings_per_second) {
  const std::uint64_t message_count = nodes[1]->downlink.message_count;
  run_for(5s);
  EXPECT_NEAR(nodes[1]->downlink.message_count - message_count, 20, 1);
  EXPECT_EQ(count_snapshots(), 0U);
  EXPECT_GT(client.get_typical_delay(), edge_delay);
  EXPECT_LT(client.get_typical_delay(), 15ms);
}

TEST_F(FeedClientTest, clock_is_accurate_soon_after_a_slow_first_ping) {
  const TimePoint origin = client.get_clock().get_seal_time(0);
  for (std::size_t index = 0; index < node_count; ++index) {
    nodes[index]->uplink.is_blocked = true;
    client.handle_disconnect(now, index);
    nodes[index]->logic->handle_edge_disconnect(1);
    nodes[index]->uplink.messages.clear();
    nodes[index]->downlink.messages.clear();
    client.handle_connect(now, index);
  }
  run_for(40ms);
  for (const auto& node : nodes) {
    node->uplink.is_blocked = false;
  }
  run_for(60ms);
  EXPECT_LT(std::chrono::abs(client.get_clock().get_seal_time(0) - origin), 1ms);
}

TEST_F(FeedClientTest, fails_over_when_the_node_disconnects) {
  kill_node(0);
  expect_failover_within(35ms);
}

TEST_F(FeedClientTest, fails_over_when_the_node_pauses) {
  nodes[0]->is_paused = true;
  expect_failover_within(110ms);
  EXPECT_EQ(client.get_last_change_reason(), FeedChangeReason::late);
  EXPECT_EQ(skip_count, 1U) << "the snapshot must not declare the skipped ticks empty";
}

TEST_F(FeedClientTest, fails_over_when_the_node_loses_its_peers) {
  nodes[0]->is_isolated = true;
  expect_failover_within(110ms);
}

TEST_F(FeedClientTest, fails_over_when_only_the_downlink_is_cut) {
  nodes[0]->downlink.is_blocked = true;
  expect_failover_within(110ms);
}

TEST_F(FeedClientTest, fails_over_without_a_gap_when_only_the_uplink_is_cut) {
  nodes[0]->uplink.is_blocked = true;
  expect_failover_within(25ms);
  EXPECT_EQ(skip_count, 0U);
}

TEST_F(FeedClientTest, abandons_a_candidate_that_delivers_nothing) {
  nodes[0]->downlink.is_blocked = true;
  const auto find_candidate = [&] {
    return std::ranges::find_if(nodes.begin() + 1, nodes.end(), [](const auto& node) {
      return node->logic->get_statistics().subscribed_edge_count > 0;
    });
  };
  for (int index = 0; index < 200 && find_candidate() == nodes.end(); ++index) {
    run_for(1ms);
  }
  ASSERT_NE(find_candidate(), nodes.end());
  (*find_candidate())->downlink.is_blocked = true;
  expect_failover_within(700ms);
}

TEST_F(FeedClientTest, stays_through_stalls_of_the_node_and_of_the_network) {
  for (Duration stall = 20ms; stall <= 200ms; stall += 7ms) {
    nodes[0]->is_paused = true;
    run_for(stall);
    nodes[0]->is_paused = false;
    run_for(1200ms);
    EXPECT_LE(take_longest_gap(), 110ms) << "a standby must bridge a long stall";
  }
  const std::uint64_t snapshot_count = count_snapshots();
  for (Duration stall = 20ms; stall <= 200ms; stall += 3ms) {
    for (const bool is_blocked : {true, false}) {
      for (const auto& node : nodes) {
        node->uplink.is_blocked = node->downlink.is_blocked = is_blocked;
      }
      run_for(is_blocked ? stall : 300ms);
    }
  }
  EXPECT_EQ(count_snapshots(), snapshot_count);
  EXPECT_EQ(client.get_statistics().failover_count, initial.failover_count);
  EXPECT_EQ(
      nodes[1]->logic->get_statistics().subscribed_edge_count + nodes[2]->logic->get_statistics().subscribed_edge_count,
      0U);
}

TEST_F(FeedClientTest, leaves_a_node_that_stalls_repeatedly_with_one_snapshot) {
  for (int index = 0; index < 20; ++index) {
    nodes[0]->downlink.is_blocked = index % 2 == 0;
    run_for(150ms);
  }
  expect_failover_within(110ms);
}

TEST_F(FeedClientTest, resumes_on_the_preferred_node_after_a_restart_of_all_nodes) {
  for (std::size_t index = 0; index < node_count; ++index) {
    kill_node(index);
  }
  run_for(10s);
  const Tick last_tick = version->get_tick();
  for (std::size_t index = 0; index < node_count; ++index) {
    start_node(index);
  }
  for (int index = 0; index < 5000 && nodes[0]->logic->get_statistics().applied_tick <= last_tick + 30; ++index) {
    run_for(1ms);
  }
  run_for(75ms);
  EXPECT_GT(version->get_tick(), last_tick + 30);
  EXPECT_EQ(client.get_active_connection(), 0U);
  EXPECT_EQ(client.get_last_change_reason(), FeedChangeReason::disconnected);
}

TEST_F(FeedClientTest, stays_through_a_failover_of_the_leader) {
  const Duration typical_delay = client.get_typical_delay();
  kill_node(find_leader());
  run_for(1s);
  EXPECT_GT(take_longest_gap(), 80ms);
  EXPECT_EQ(count_snapshots(), 0U);
  EXPECT_EQ(skip_count, 0U);
  EXPECT_LT(std::chrono::abs(client.get_typical_delay() - typical_delay), 3ms);
}

TEST_F(FeedClientTest, returns_to_the_preferred_node_without_a_gap) {
  nodes[0]->downlink.is_blocked = true;
  run_for(2s);
  nodes[0]->downlink.is_blocked = false;
  take_longest_gap();
  skip_count = 0;
  run_for(4s);
  EXPECT_NE(client.get_active_connection(), 0U);
  run_for(7s);
  EXPECT_EQ(client.get_active_connection(), 0U);
  EXPECT_EQ(skip_count, 0U);
  EXPECT_LE(take_longest_gap(), 25ms);
  for (std::size_t index = 0; index < node_count; ++index) {
    EXPECT_EQ(nodes[index]->logic->get_statistics().subscribed_edge_count, index == 0 ? 1U : 0U);
  }
}

TEST_F(FeedClientTest, returns_less_often_to_a_node_that_keeps_stalling) {
  for (int index = 0; index < 6; ++index) {
    nodes[0]->downlink.is_blocked = true;
    run_for(500ms);
    nodes[0]->downlink.is_blocked = false;
    run_for(11s);
  }
  EXPECT_EQ(client.get_statistics().failover_count - initial.failover_count, 3U);
}

TEST(FeedClient, waits_for_the_preferred_node_of_a_tier_that_is_starting) {
  FeedCluster cluster(0s);
  for (const auto& node : cluster.nodes) {
    node->uplink.is_blocked = true;
  }
  cluster.run_for(1s);
  cluster.nodes[1]->uplink.is_blocked = false;
  cluster.run_for(1s);
  cluster.nodes[0]->uplink.is_blocked = false;
  cluster.run_for(1s);
  EXPECT_EQ(cluster.client.get_active_connection(), 0U);
  EXPECT_EQ(cluster.client.get_statistics().snapshot_count, 1U);
}

TEST_F(FeedClientTest, throttled_links_cause_few_failovers_and_no_backlog) {
  for (const auto& node : nodes) {
    node->downlink.time_per_byte = 400us;
  }
  run_for(30s);
  EXPECT_LE(client.get_statistics().failover_count - initial.failover_count, 6U);
  for (const auto& node : nodes) {
    EXPECT_LT(node->downlink.messages.size(), 100U);
    node->downlink.time_per_byte = {};
  }
  run_for(5s);
  EXPECT_LT(now - client.get_clock().get_seal_time(version->get_tick()), 35ms);
}

TEST_F(FeedClientTest, subscribes_again_after_a_malformed_update) {
  nodes[0]->downlink.is_blocked = true;
  run_for(40ms);
  for (auto& [time, message] : nodes[0]->downlink.messages) {
    message.pop_back();
  }
  nodes[0]->downlink.is_blocked = false;
  run_for(200ms);
  EXPECT_GT(client.get_statistics().malformed_message_count, 0U);
  EXPECT_EQ(count_snapshots(), 1U);
  EXPECT_LT(now - client.get_clock().get_seal_time(version->get_tick()), 35ms);
}

}  // namespace
}  // namespace twinrender
