// One logic node has a slow link, while the quorum and the edge's other nodes are healthy.
#include <gtest/gtest.h>

#include "edge/site_registrar.h"
#include "logic/peer_envelope.h"
#include "support/feed_cluster.h"
#include "support/known_issue.h"

namespace twinrender {
namespace {

/// The edge is subscribed on node 0, which is a follower, and renews its site's lease.
class SlowNodeTest : public testing::Test, public FeedCluster {
 protected:
  SlowNodeTest() {
    move_leader_from_first_node();
    standby_index = node_count - find_leader();
    client.submit_command(make_join(1, boot_id));
    run_edge(12s);
    EXPECT_EQ(client.get_active_connection(), 0U);
    clock_origin = client.get_clock().get_seal_time(0);
    clock_error_max = {};
  }

  void run_edge(Duration duration) {
    for (const TimePoint end = now + duration; now < end;) {
      if (const auto registration = registrar.take_command(now, version->get_tick())) {
        client.submit_command(*registration);
      }
      run_for(5ms);
      if (const std::optional<SiteLease> lease = std::exchange(site_lease, std::nullopt)) {
        registrar.handle_lease(*lease, version->get_tick());
      }
      clock_error_max = std::max(clock_error_max, std::chrono::abs(client.get_clock().get_seal_time(0) - clock_origin));
    }
  }

  /// Raises delay over 2 s, as a queue does.
  void raise_delay(Duration& delay, Duration increase) {
    for (int step = 0; step < 40; ++step) {
      delay += increase / 40;
      run_edge(50ms);
    }
  }

  /// Returns the longest time from submission to effect of the taps of duration. None is repeated.
  Duration measure_tap_latency(Duration duration) {
    Duration latency_max{};
    for (const TimePoint end = now + duration; now < end; run_edge(50ms)) {
      const TimePoint submit_time = now;
      const InputSequence sequence = version->find_session(1)->input_sequence;
      client.submit_command(make_tap(1, sequence + 1, sequence));
      while (version->find_session(1)->input_sequence == sequence && now - submit_time < 2s) {
        run_edge(5ms);
      }
      latency_max = std::max(latency_max, now - submit_time);
    }
    return latency_max;
  }

  /// Returns the messages that the edge sends to a node in a second with taps.
  std::uint64_t count_messages(std::size_t index) {
    const std::uint64_t message_count = nodes[index]->uplink.message_count;
    measure_tap_latency(1s);
    return nodes[index]->uplink.message_count - message_count;
  }

  /// Advances a follower's estimate of the tick clock, as a fast local clock does, through one reading of the leader.
  void advance_clock_estimate(std::size_t index, Duration lead) {
    const auto is_from_leader = [id = find_leader() + 1](const auto& item) { return item.second.first == id; };
    auto& inbox = nodes[index]->inbox;
    while (std::ranges::none_of(inbox, is_from_leader)) {
      run_for(peer_delay / 2);
    }
    Bytes& encoding = std::ranges::find_if(inbox, is_from_leader)->second.second;
    PeerEnvelope envelope = decode_message<PeerEnvelope>(encoding).value();
    envelope.clock.tick_time += lead;
    encoding = encode_message(envelope);
  }

  void make_nearest(std::size_t index) { nodes[index]->uplink.delay = nodes[index]->downlink.delay = edge_delay - 1ms; }

  static constexpr std::uint64_t ping_count_max = 5;  ///< Per second.

  SiteRegistrar registrar{{.id = "site"}, boot_id};
  std::size_t standby_index = 0;  ///< The other follower.
  TimePoint clock_origin;
  Duration clock_error_max{};
};

class SlowLinkTest : public SlowNodeTest, public testing::WithParamInterface<int> {
 protected:
  const Duration delay = std::chrono::milliseconds(GetParam());
};
INSTANTIATE_TEST_SUITE_P(DelayMs, SlowLinkTest, testing::Values(130, 200, 480));

TEST_P(SlowLinkTest, nearest_standby_does_not_set_the_clock_back) {
  make_nearest(standby_index);
  raise_delay(nodes[standby_index]->ingress_delay, delay);
  run_edge(12s);
  EXPECT_LT(clock_error_max, 3ms);
}

TEST_P(SlowLinkTest, edge_leaves_the_feed_and_the_clock_of_a_late_preferred_node) {
  make_nearest(0);
  raise_delay(nodes[0]->ingress_delay, delay);
  run_edge(30s);
  EXPECT_LT(clock_error_max, 3ms);
  EXPECT_NE(client.get_active_connection(), 0U);
  EXPECT_LE(measure_tap_latency(5s), 50ms);
}

TEST_P(SlowLinkTest, slow_uplink_does_not_advance_the_clock) {
  raise_delay(nodes[standby_index]->uplink.delay, delay);
  run_edge(30s);
  EXPECT_LT(clock_error_max, 3ms);
}

TEST_P(SlowLinkTest, commands_bypass_a_slow_path_to_the_leader_until_it_recovers) {
  raise_delay(nodes[0]->egress_delay, delay);
  run_edge(1500ms);
  EXPECT_LE(measure_tap_latency(30s), 50ms);
  nodes[0]->egress_delay = {};
  EXPECT_LE(measure_tap_latency(12s), 50ms);
  EXPECT_LE(count_messages(1), ping_count_max);
  EXPECT_LE(count_messages(2), ping_count_max);
}

TEST_P(SlowLinkTest, commands_bypass_a_slow_uplink_of_the_preferred_node) {
  raise_delay(nodes[0]->uplink.delay, delay);
  // The edge returns to the node once it takes the round trip for the path's least.
  run_edge(40s);
  EXPECT_LE(measure_tap_latency(20s), 50ms);
}

TEST_F(SlowNodeTest, standby_with_a_fast_clock_does_not_advance_the_clock) {
  for (const Duration lead : {200ms, 1000ms}) {
    advance_clock_estimate(standby_index, lead);
    run_edge(5s);
    EXPECT_LT(clock_error_max, 3ms);
  }
}

TEST_F(SlowNodeTest, known_issue_subscribed_node_with_a_fast_clock_does_not_advance_the_clock) {
  advance_clock_estimate(0, 200ms);
  run_edge(5s);
  EXPECT_KNOWN_FAILURE(EXPECT_LT(clock_error_max, 3ms));
}

TEST_F(SlowNodeTest, standby_that_is_behind_the_edge_forwards_its_inputs) {
  raise_delay(nodes[standby_index]->ingress_delay, 120ms);
  const InputSequence sequence = version->find_session(1)->input_sequence;
  while (nodes[standby_index]->uplink.messages.empty()) {
    run_for(1ms);
  }
  // A detour adds the commands to such a request.
  const Bytes encoding = nodes[standby_index]->uplink.messages.back().second;
  FeedRequest request = decode_message<FeedRequest>(encoding).value();
  const Bytes commands = encode_message(Command(make_tap(1, sequence + 1, sequence)));
  request.commands = commands;
  ASSERT_GT(request.seen_tick, nodes[standby_index]->logic->get_statistics().applied_tick);
  nodes[standby_index]->logic->handle_edge_message(now, 1, encode_message(request));
  run_edge(100ms);
  EXPECT_EQ(nodes[standby_index]->logic->get_statistics().dropped_command_count, 0U);
  EXPECT_EQ(version->find_session(1)->input_sequence, sequence + 1);
}

TEST_F(SlowNodeTest, known_issue_commands_bypass_a_path_that_is_slower_by_80_ms) {
  raise_delay(nodes[0]->egress_delay, 80ms);
  run_edge(5s);
  const Duration latency = measure_tap_latency(5s);
  EXPECT_KNOWN_FAILURE(EXPECT_LE(latency, 50ms));
}

TEST_F(SlowNodeTest, commands_leave_a_detour_that_becomes_slow) {
  raise_delay(nodes[0]->egress_delay, 450ms);
  run_edge(2s);
  ASSERT_GT(count_messages(1), 2 * ping_count_max);
  raise_delay(nodes[1]->uplink.delay, 400ms);
  run_edge(30s);
  EXPECT_LE(measure_tap_latency(10s), 50ms);
}

TEST_F(SlowNodeTest, commands_stay_on_the_active_node_if_all_paths_are_slow) {
  for (const auto& node : nodes) {
    node->uplink.delay = node->downlink.delay = 110ms;
  }
  run_edge(60s);
  ASSERT_EQ(client.get_active_connection(), 0U);
  // The other nodes get pings and repeated registrations, but none of these 100 batches.
  const std::uint64_t message_count = nodes[1]->uplink.message_count + nodes[2]->uplink.message_count;
  for (int index = 0; index < 100; ++index) {
    client.submit_command(DetachCommand{2, 1});
    run_edge(10ms);
  }
  EXPECT_LE(nodes[1]->uplink.message_count + nodes[2]->uplink.message_count - message_count, 4 * ping_count_max);
}

TEST_F(SlowNodeTest, session_outlasts_120_seconds_of_silence_after_several_lost_renewals) {
  for (int lost_count = 0; lost_count < 4; ++lost_count) {
    run_edge(100ms);
    Node& leader = *nodes[find_leader()];
    leader.is_isolated = true;
    client.submit_command(RenewCommand{1});
    client.submit_command(RegisterSiteCommand{{"site"}, boot_id, version->get_tick()});
    run_edge(500ms);
    leader.is_isolated = false;
    run_edge(400ms);
  }
  run_edge(119100ms);
  EXPECT_NE(version->find_session(1), nullptr);
  run_edge(5s);
  EXPECT_EQ(version->find_session(1), nullptr);
}

TEST_F(SlowNodeTest, session_outlasts_120_seconds_of_silence_after_its_edge_is_lost_in_a_partition) {
  client.submit_command(RenewCommand{1});
  run_edge(1s);
  for (const auto& node : nodes) {
    node->uplink.is_blocked = true;
  }
  run_edge(4s);
  client.submit_command(RenewCommand{1});
  run_for(110s);
  ASSERT_EQ(nodes[0]->logic->get_statistics().session_count, 1U);
  run_for(10s);
  EXPECT_EQ(nodes[0]->logic->get_statistics().session_count, 1U);
}

}  // namespace
}  // namespace twinrender
