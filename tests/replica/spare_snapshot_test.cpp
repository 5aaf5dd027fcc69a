// An edge's only configured feed node is dead, and a snapshot delays all later messages of its spare connection.
#include <gtest/gtest.h>

#include <map>

#include "edge/replica/feed_client.h"
#include "support/logic_script.h"

namespace twinrender {
namespace {

/// The parameter is the number of voters.
class SpareSnapshotTest : public testing::TestWithParam<int>, private MessageSender {
 protected:
  struct Connection {
    SubscriptionId subscription_id = 0;
    std::optional<Duration> ping_time;
    Tick pong_tick = 0;
    std::optional<FeedUpdate> snapshot;
    TimePoint request_time;
    TimePoint snapshot_arrival_time = distant_past;
  };

  static FeedClientSettings make_settings() {
    FeedClientSettings settings{.boot_id = 1, .feed_node_count = 1, .feed_node_ids = {9}};
    for (int id = 1; id <= GetParam(); ++id) {
      settings.logic_nodes.push_back({static_cast<std::uint64_t>(id), "address", true});
    }
    return settings;
  }

  /// Ends the first subscription, which waits 3 s for the configured node, so that each test starts with a failover.
  void SetUp() override {
    ASSERT_TRUE(run_until(4s, [&] { return client.get_active_connection().has_value(); }));
    client.handle_disconnect(now, client.get_active_connection().value());
    subscription_count = 0;
  }

  void send_message(ConnectionId id, Bytes message) override {
    const FeedRequest request = decode_message<FeedRequest>(message).value();
    Connection& connection = connections.at(id);
    connection.ping_time = std::max(connection.ping_time, request.ping_time);
    if (request.subscription_id > std::exchange(connection.subscription_id, request.subscription_id)) {
      connection.snapshot = {
          .subscription_id = request.subscription_id, .tick = connection.pong_tick, .is_snapshot = true};
      connection.request_time = now;
      connection.snapshot_arrival_time = now + snapshot_duration;
      ++subscription_count;
    }
  }

  void deliver_response(ConnectionId id, Connection& connection) {
    if (now < connection.snapshot_arrival_time) {
      if (is_link_slow) {
        const Duration duration = connection.snapshot_arrival_time - connection.request_time;
        client.handle_partial_message(now, id, to_seconds(now - connection.request_time) / to_seconds(duration));
      }
      return;
    }
    if (const auto snapshot = std::exchange(connection.snapshot, std::nullopt)) {
      client.handle_message(now, id, encode_message(FeedResponse(*snapshot)));
    } else if (const auto ping_time = std::exchange(connection.ping_time, std::nullopt)) {
      connection.pong_tick = tick;
      const FeedPong pong{.ping_time = *ping_time, .applied_tick = tick, .cluster_id = 7};
      client.handle_message(now, id, encode_message(FeedResponse(pong)));
    }
  }

  /// Returns false if is_done() is still false after timeout.
  bool run_until(Duration timeout, const auto& is_done) {
    for (const TimePoint end = now + timeout; now < end && !is_done(); now += tick_period, ++tick) {
      const SpareFeedTargets previous_targets = client.get_spare_targets();
      client.poll(now);
      for (ConnectionId id = 1; id <= spare_feed_node_count; ++id) {
        if (const auto& target = client.get_spare_targets()[id - 1]; target != previous_targets[id - 1]) {
          connections[id] = {};
          if (target) {
            client.handle_connect(now, id);
          }
        }
        deliver_response(id, connections[id]);
      }
    }
    return is_done();
  }

  MarkerGame game;
  FeedClient client{make_settings(), game.get_profile(), *this};
  std::map<ConnectionId, Connection> connections;
  TimePoint now{1000s};
  Tick tick = 1;
  Duration snapshot_duration{};
  /// Bytes arrive until snapshot_arrival_time. Otherwise the node is silent until then.
  bool is_link_slow = false;
  int subscription_count = 0;
};
INSTANTIATE_TEST_SUITE_P(VoterCount, SpareSnapshotTest, testing::Values(1, 3));

TEST_P(SpareSnapshotTest, slow_snapshot_arrives_and_its_connection_stays_active) {
  snapshot_duration = 3s;
  ASSERT_TRUE(run_until(10s, [&] { return client.get_active_connection().has_value(); }));
  EXPECT_FALSE(run_until(5s, [&] { return !client.get_active_connection(); }));
  EXPECT_LE(subscription_count, 4);
}

// 0.77 MB take 1030 ms at 6 Mbit/s. The first candidate's timeout is 500 ms, or 1 s without another standby.
TEST_P(SpareSnapshotTest, failover_requests_a_slow_snapshot_once) {
  const auto is_active = [&] { return client.get_active_connection().has_value(); };
  snapshot_duration = 100ms;
  ASSERT_TRUE(run_until(10s, is_active));
  ASSERT_FALSE(run_until(2s, [&] { return !is_active(); }));
  EXPECT_EQ(std::exchange(subscription_count, 0), 1);
  snapshot_duration = 1030ms;
  is_link_slow = true;
  const TimePoint disconnect_time = now;
  client.handle_disconnect(now, client.get_active_connection().value());
  ASSERT_TRUE(run_until(10s, is_active));
  RecordProperty("failover_duration_ms", std::to_string((now - disconnect_time) / 1ms));
  RecordProperty("subscription_count", subscription_count);
  EXPECT_EQ(subscription_count, 1);
}

// An update delays all later messages, by 1230 ms for 0.77 MB at 5 Mbit/s.
TEST_P(SpareSnapshotTest, slow_update_keeps_its_connection_active) {
  const auto is_inactive = [&] { return !client.get_active_connection(); };
  ASSERT_TRUE(run_until(3s, [&] { return !is_inactive(); }));
  ASSERT_FALSE(run_until(3s, is_inactive));
  Connection& connection = connections.at(client.get_active_connection().value());
  connection.snapshot_arrival_time = now + 200ms;
  ASSERT_FALSE(run_until(3s, is_inactive));
  connection.snapshot_arrival_time = now + 1230ms;
  is_link_slow = true;
  EXPECT_FALSE(run_until(3s, is_inactive));
}

TEST_P(SpareSnapshotTest, snapshot_that_stops_arriving_is_replaced) {
  snapshot_duration = 1200ms;
  is_link_slow = true;
  ASSERT_TRUE(run_until(3s, [&] { return subscription_count == 1; }));
  ASSERT_FALSE(run_until(1100ms, [&] { return subscription_count > 1; }));
  for (auto& [id, connection] : connections) {
    connection.snapshot_arrival_time = connection.snapshot ? never : connection.snapshot_arrival_time;
  }
  snapshot_duration = {};
  is_link_slow = false;
  EXPECT_TRUE(run_until(1500ms, [&] { return client.get_active_connection().has_value(); }));
}

TEST_P(SpareSnapshotTest, snapshot_on_one_narrow_link_is_replaced_if_another_node_answers) {
  snapshot_duration = 16s;
  is_link_slow = true;
  ASSERT_TRUE(run_until(3s, [&] { return subscription_count == 1; }));
  snapshot_duration = {};
  const bool has_other_node = GetParam() > 1;
  EXPECT_TRUE(run_until(has_other_node ? 600ms : 16100ms, [&] { return client.get_active_connection().has_value(); }));
  EXPECT_EQ(subscription_count, has_other_node ? 2 : 1);
}

TEST_P(SpareSnapshotTest, connection_without_a_snapshot_is_replaced) {
  snapshot_duration = 1h;
  ASSERT_TRUE(run_until(3s, [&] { return subscription_count == 1; }));
  snapshot_duration = {};
  EXPECT_TRUE(run_until(1500ms, [&] { return client.get_active_connection().has_value(); }));
}

TEST_P(SpareSnapshotTest, connection_that_is_silent_after_its_snapshot_is_replaced) {
  ASSERT_TRUE(run_until(3s, [&] { return client.get_active_connection().has_value(); }));
  connections.at(client.get_active_connection().value()).snapshot_arrival_time = never;
  EXPECT_TRUE(run_until(800ms, [&] { return subscription_count == 2; }));
}

}  // namespace
}  // namespace twinrender
