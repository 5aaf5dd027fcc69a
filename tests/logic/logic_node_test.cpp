#include "logic/logic_node.h"

#include <gtest/gtest.h>

#include "logic/replica.h"
#include "support/feed_cluster.h"

namespace twinrender {
namespace {

class LogicNodeTest : public testing::Test, public FeedCluster {
 protected:
  LogicNodeTest() {
    client.submit_command(make_join(1, boot_id));
    run_for(100ms);
  }

  /// Repeats the next input until it commits, like an edge.
  void commit_taps(std::uint64_t tap_count) {
    const InputSequence last_sequence = get_sequence() + tap_count;
    for (int attempt = 0; attempt < 1000 && get_sequence() < last_sequence; ++attempt) {
      client.submit_command(make_tap(1, get_sequence() + 1, get_sequence()));
      run_for(10ms);
    }
    EXPECT_EQ(get_sequence(), last_sequence);
    EXPECT_EQ(version->find_session(1)->avatar.kind, last_sequence);
  }

  [[nodiscard]] InputSequence get_sequence() const { return version->find_session(1)->input_sequence; }

  void expect_equal_states() {
    std::map<Tick, std::vector<std::uint64_t>> hashes;
    for (int step = 0; step < 20; ++step) {
      run_for(1ms);
      for (const auto& node : nodes) {
        hashes[node->logic->get_statistics().applied_tick].push_back(node->logic->compute_state_hash());
      }
    }
    EXPECT_LE(hashes.size(), 3U);
    for (const auto& [tick, values] : hashes) {
      EXPECT_EQ(std::ranges::count(values, values.front()), std::ssize(values)) << tick;
    }
  }
};

TEST_F(LogicNodeTest, seals_one_entry_per_tick) {
  LogicNode& leader = *nodes[find_leader()]->logic;
  const Tick first_tick = version->get_tick();
  std::ignore = leader.take_commit_latencies();
  run_for(2s);
  EXPECT_NEAR(version->get_tick() - first_tick, 120, 1);
  EXPECT_NEAR(leader.take_commit_latencies().size(), 120, 1);
}

TEST_F(LogicNodeTest, follower_forwards_commands) {
  move_leader_from_first_node();
  ASSERT_NE(find_leader(), client.get_active_connection());
  client.submit_command(make_tap(1, 1));
  client.submit_command(AttachCommand{9, 2, 1, boot_id});
  submit_operator_command(RegisterSiteCommand{{"site"}});
  run_for(45ms);
  EXPECT_EQ(get_sequence(), 1U);
  EXPECT_EQ(rejections.size(), 1U);
  EXPECT_EQ(*sites, SiteList{{"site"}});
}

TEST_F(LogicNodeTest, new_leader_continues_the_clock) {
  const std::uint64_t epoch = client.get_clock().get_epoch();
  const TimePoint origin = client.get_clock().get_seal_time(0);
  for (int failover = 0; failover < 6; ++failover) {
    const std::size_t index = find_leader();
    if (failover % 2 == 0) {
      kill_node(index);
      commit_taps(20);
      start_node(index);
    } else {
      nodes[index]->is_paused = true;
      commit_taps(20);
      nodes[index]->is_paused = false;
    }
    run_for(3s);
  }
  EXPECT_EQ(client.get_clock().get_epoch(), epoch);
  EXPECT_LE(std::chrono::abs(client.get_clock().get_seal_time(0) - origin), 7 * peer_delay);
  EXPECT_LT(now - client.get_clock().get_seal_time(version->get_tick()), 35ms);
  EXPECT_LT(take_longest_gap(), get_tick_duration(prediction_tick_count_max));
  expect_equal_states();
}

TEST_F(LogicNodeTest, cold_restart_resumes_past_the_predicted_ticks) {
  commit_taps(10);
  const std::uint64_t epoch = client.get_clock().get_epoch();
  const Tick last_tick = version->get_tick();
  for (std::size_t index = 0; index < node_count; ++index) {
    kill_node(index);
  }
  run_for(60s);
  for (std::size_t index = 0; index < node_count; ++index) {
    start_node(index);
  }
  for (int step = 0; step < 3000 && client.get_clock().get_epoch() == epoch; ++step) {
    run_for(1ms);
  }
  EXPECT_GT(client.get_clock().get_epoch(), epoch);
  EXPECT_GT(count_ticks(client.get_clock().read(now).tick_time), last_tick + prediction_tick_count_max);
  EXPECT_EQ(get_sequence(), 10U);
  commit_taps(10);
  EXPECT_LT(version->get_tick(), last_tick + 3 * ticks_per_second);
  expect_equal_states();
}

TEST_F(LogicNodeTest, node_that_has_not_rejoined_answers_no_edge) {
  kill_node(0);
  nodes[0]->is_isolated = true;
  start_node(0);
  run_for(1s);
  EXPECT_GT(nodes[0]->uplink.message_count, 0U);
  EXPECT_EQ(nodes[0]->downlink.message_count, 0U);
}

TEST_F(LogicNodeTest, reports_an_edge_with_another_view_range_while_it_is_connected) {
  LogicNode& leader = *nodes[find_leader()]->logic;
  leader.handle_edge_message(now, 9, encode_message(FeedRequest{.view_range_cm = 20'000, .boot_id = 5}));
  EXPECT_EQ(leader.get_statistics().edge_incompatibility,
            "its game has view_range_cm=20000, and this node's has 15000");
  leader.handle_edge_disconnect(9);
  EXPECT_EQ(leader.get_statistics().edge_incompatibility, "");
}

TEST_F(LogicNodeTest, counts_and_drops_malformed_messages) {
  LogicNode& leader = *nodes[find_leader()]->logic;
  const Bytes commands = encode_commands({make_tap(1, 1, 1), make_tap(1, 1), make_tap(1, 2)});
  const Bytes request = encode_message(
      FeedRequest{.view_range_cm = 15'000, .boot_id = 5, .commands = ByteView(commands).first(commands.size() - 1)});
  for (std::size_t size = 0; size <= request.size(); ++size) {
    leader.handle_edge_message(now, 9, ByteView(request).first(size));
  }
  leader.handle_peer_message(now, 9, Bytes(5));
  leader.handle_peer_message(now, 9, Bytes(40, 0xFF));
  run_for(50ms);
  // The prefix that ends after the fixed fields is a request without commands.
  EXPECT_EQ(leader.get_statistics().malformed_message_count, request.size() + 3);
  EXPECT_EQ(get_sequence(), 1U);
}

TEST_F(LogicNodeTest, delayed_messages_of_a_crashed_leader_do_not_set_the_next_leaders_clock) {
  const std::size_t leader_index = find_leader();
  const NodeId leader_id = nodes[leader_index]->id;
  std::vector<std::tuple<Node*, Duration, Bytes>> delayed_messages;
  for (const auto& node : nodes) {
    node->is_paused = node->id != leader_id;
  }
  run_for(80ms);
  for (const auto& node : nodes) {
    for (auto& [time, message] : node->inbox) {
      delayed_messages.emplace_back(node.get(), time - now + 80ms, std::move(message.second));
    }
  }
  for (std::size_t index = 0; index < node_count; ++index) {
    kill_node(index);
    nodes[index]->is_paused = false;
  }
  run_for(6s);
  for (std::size_t index = 0; index < node_count; ++index) {
    start_node(index);
  }
  for (auto& [node, delay, message] : delayed_messages) {
    node->inbox.emplace(now + delay, std::pair(leader_id, std::move(message)));
  }
  const std::uint64_t epoch = client.get_clock().get_epoch();
  run_for(2s);
  EXPECT_GT(client.get_clock().get_epoch(), epoch) << "the edge's clock is 6 s ahead in the earlier epoch";
}

TEST(Replica, refuses_a_tick_whose_time_would_overflow) {
  const MarkerGame game;
  Replica replica(game);
  EXPECT_THROW(std::ignore = replica.apply_entry(encode_message(TickEntry{.tick = tick_max + 1})), InvariantError);
  LogicState state(game.get_profile(), game);
  state.apply_entry({.tick = tick_max + 1});
  EXPECT_THROW(replica.restore_snapshot(state.save_snapshot()), InvariantError);
}

}  // namespace
}  // namespace twinrender
