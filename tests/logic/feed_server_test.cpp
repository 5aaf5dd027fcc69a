#include "logic/feed/feed_server.h"

#include <gtest/gtest.h>

#include "support/known_issue.h"
#include "support/logic_script.h"

namespace twinrender {
namespace {

class FeedServerTest : public testing::Test, public LogicScript, public MessageSender {
 protected:
  FeedServerTest() { apply_commands({make_join(1, 10)}); }

  void send_message(ConnectionId connection_id, Bytes message) override {
    last_connection_id = connection_id;
    messages[connection_id].push_back(std::move(message));
  }

  static FeedRequest make_request(BootId boot_id, SubscriptionId subscription_id, std::uint64_t update_count = 0) {
    return {feed_protocol_versions, 15'000, boot_id, subscription_id, update_count};
  }

  void send_ticks(std::size_t tick_count) {
    for (std::size_t index = 0; index < tick_count; ++index) {
      server.send_tick({}, apply_commands({}));
    }
  }

  /// Streams to an edge that acknowledges each update after round_trip. Returns the number of ticks without an update.
  std::size_t count_omitted_updates(Duration round_trip, std::size_t tick_count) {
    const std::size_t initial_count = messages[1].size();
    for (std::size_t index = 0; index < tick_count; ++index) {
      now += tick_period;
      const auto acknowledged_count = std::ranges::upper_bound(send_times, now - round_trip) - send_times.begin();
      received_count = std::max<std::uint64_t>(received_count, acknowledged_count);
      EXPECT_TRUE(server.handle_request(now, 1, make_request(10, 1, received_count)));
      server.send_tick(now, apply_commands({}));
      send_times.resize(messages[1].size(), now);
    }
    return tick_count - std::min(tick_count, messages[1].size() - initial_count);
  }

  FeedUpdate get_last_update(ConnectionId connection_id) {
    return std::get<FeedUpdate>(*decode_message<FeedResponse>(messages[connection_id].back()));
  }

  TickClock clock;
  FeedServer server{state, clock, *this};
  std::map<ConnectionId, std::vector<Bytes>> messages;
  ConnectionId last_connection_id = 0;
  TimePoint now;
  std::vector<TimePoint> send_times;  ///< Of messages[1].
  std::uint64_t received_count = 0;
};

TEST(FeedServer, spreads_the_subscriptions_of_a_large_world_over_ticks) {
  static constexpr std::int32_t spacing_cm = 100'000;
  struct DenseGame final : MarkerGame {
    Entity open_session(World& world, api::SessionId session_id, ByteView payload) const override {
      const Entity avatar = MarkerGame::open_session(world, session_id, payload);
      for (std::int64_t index = 0; index < subscribed_entities_per_tick_max; ++index) {
        world.put_entity({.id = game_entity_bit | session_id << 32U | index, .position = avatar.position});
      }
      return avatar;
    }
  };
  struct SilentSender final : MessageSender {
    void send_message(ConnectionId /*connection_id*/, Bytes /*message*/) override {}
  };
  const DenseGame game;
  LogicState state(game.get_profile(), game);
  std::ignore =
      state.apply_entry({.tick = 1, .commands = encode_commands({make_join(1, 1), make_join(2, 2, {spacing_cm, 0})})});
  const TickClock clock;
  SilentSender sender;
  FeedServer server(state, clock, sender);
  server.set_enabled({}, true);
  for (const ConnectionId id : {1, 2}) {
    ASSERT_TRUE(server.handle_request({}, id, {feed_protocol_versions, 15'000, id, 1}));
  }
  EXPECT_EQ(server.get_statistics().subscribed_edge_count, 1U);
  server.send_tick(TimePoint(2 * tick_period), state.apply_entry({.tick = 2}));
  EXPECT_EQ(server.get_statistics().subscribed_edge_count, 2U);
}

/// 330 players join in one tick, each in another cell of a world with 0.125 entities per square meter.
TEST(InterestMap, known_issue_the_joins_of_a_tick_load_no_more_entities_than_its_subscriptions) {
  constexpr std::int32_t spacing_cm = 100'000;
  constexpr std::int32_t join_count = 330;
  constexpr std::uint64_t cell_entity_count = 700;
  EntityStore store(15'000);
  InterestMap interest(store, 128);
  CellViewer viewer{.visible_entity_count_max = 64};
  interest.add_viewer(viewer);
  interest.add_changes();
  for (std::int32_t number = 1; number <= join_count; ++number) {
    const Entity avatar{.id = static_cast<EntityId>(number), .position = {number * spacing_cm, 0}};
    store.store_entity(avatar);
    for (std::uint64_t index = 0; index < cell_entity_count; ++index) {
      store.put_entity({.id = game_entity_bit | avatar.id << 32U | index, .position = avatar.position});
    }
    interest.move_avatar(viewer, avatar.id, store.get_cell_key(avatar.id));
  }
  interest.write_whole_cells();
  interest.write_crowded_cells();
  EXPECT_KNOWN_FAILURE(EXPECT_LE(interest.get_loaded_entity_count(), std::size_t{subscribed_entities_per_tick_max}));
}

TEST_F(FeedServerTest, answers_nothing_until_enabled) {
  FeedRequest request = make_request(10, 1);
  request.ping_time = 1s;
  ASSERT_TRUE(server.handle_request({}, 1, request));
  send_ticks(2);
  EXPECT_TRUE(messages.empty());
  server.set_enabled({}, true);
  ASSERT_EQ(messages[1].size(), 1U);
  EXPECT_TRUE(get_last_update(1).is_snapshot);
}

TEST_F(FeedServerTest, holds_unconfirmed_updates_and_answers_pings_with_the_confirmed_tick) {
  const Tick tick = state.get_tick();
  server.set_confirmed_tick(tick, 0);
  server.set_enabled({}, true);
  FeedRequest request = make_request(10, 1);
  ASSERT_TRUE(server.handle_request({}, 1, request));
  send_ticks(2);
  request.ping_time = 1s;
  ASSERT_TRUE(server.handle_request({}, 1, request));
  ASSERT_EQ(messages[1].size(), 2U);
  EXPECT_EQ(std::get<FeedPong>(*decode_message<FeedResponse>(messages[1][1])).applied_tick, tick);
  server.set_confirmed_tick(tick + 1, 0);
  EXPECT_EQ(get_last_update(1).tick, tick + 1);
}

TEST_F(FeedServerTest, replaces_rejected_updates_by_a_snapshot) {
  const Tick tick = state.get_tick();
  server.set_confirmed_tick(tick, 0);
  server.set_enabled({}, true);
  ASSERT_TRUE(server.handle_request({}, 1, make_request(10, 1)));
  send_ticks(100);
  ASSERT_TRUE(server.handle_request({}, 1, make_request(10, 1, 1)));
  server.set_confirmed_tick(state.get_tick(), tick + 1);
  ASSERT_TRUE(server.handle_request({}, 1, make_request(10, 1, 1)));
  ASSERT_EQ(messages[1].size(), 2U);
  EXPECT_TRUE(get_last_update(1).is_snapshot);
  EXPECT_EQ(get_last_update(1).tick, state.get_tick());
}

TEST_F(FeedServerTest, edge_of_another_cluster_gets_only_the_cluster_id) {
  server.set_enabled({}, true);
  server.set_cluster_id(7);
  FeedRequest request = make_request(10, 1);
  request.ping_time = 1s;
  request.cluster_id = 99;
  EXPECT_FALSE(server.is_edge_accepted(request));
  ASSERT_TRUE(server.handle_request({}, 1, request));
  send_ticks(2);
  ASSERT_EQ(messages[1].size(), 1U);
  EXPECT_EQ(std::get<FeedPong>(*decode_message<FeedResponse>(messages[1][0])).cluster_id, 7U);
}

TEST_F(FeedServerTest, lagging_edge_gets_a_snapshot_after_it_has_drained) {
  server.set_enabled({}, true);
  ASSERT_TRUE(server.handle_request({}, 1, make_request(10, 1)));
  send_ticks(100);
  ASSERT_TRUE(server.handle_request({}, 1, make_request(10, 1, unacknowledged_update_count_max - 1)));
  send_ticks(1);
  EXPECT_EQ(messages[1].size(), unacknowledged_update_count_max);
  ASSERT_TRUE(server.handle_request({}, 1, make_request(10, 1, unacknowledged_update_count_max)));
  const FeedUpdate update = get_last_update(1);
  EXPECT_TRUE(update.is_snapshot);
  EXPECT_EQ(update.tick, state.get_tick());
  EXPECT_EQ(update.previous_tick, state.get_tick() - 1);
}

TEST_F(FeedServerTest, known_issue_long_round_trip_does_not_stop_the_stream) {
  server.set_enabled({}, true);
  ASSERT_EQ(count_omitted_updates(400ms, 120), 0U);
  std::ignore = count_omitted_updates(600ms, 180);
  const std::size_t omitted_count = count_omitted_updates(600ms, 300);
  EXPECT_KNOWN_FAILURE(EXPECT_EQ(omitted_count, 0U));
}

TEST_F(FeedServerTest, newest_subscription_of_an_edge_wins) {
  server.set_enabled({}, true);
  ASSERT_TRUE(server.handle_request({}, 1, make_request(10, 1)));
  ASSERT_TRUE(server.handle_request({}, 2, make_request(10, 3)));
  ASSERT_TRUE(server.handle_request({}, 1, make_request(10, 2, 1)));
  server.handle_disconnect(1);
  send_ticks(5);
  EXPECT_EQ(messages[1].size(), 1U);
  EXPECT_EQ(messages[2].size(), 6U);
}

TEST_F(FeedServerTest, largest_update_leaves_last) {
  server.set_enabled({}, true);
  ASSERT_TRUE(server.handle_request({}, 1, make_request(10, 1)));
  ASSERT_TRUE(server.handle_request({}, 2, make_request(11, 1)));
  server.send_tick({}, apply_commands({make_tap(1, 1)}));
  EXPECT_EQ(last_connection_id, 1U);
}

TEST_F(FeedServerTest, simultaneous_subscriptions_are_spread_over_ticks) {
  server.set_enabled({}, true);
  constexpr std::size_t edge_count = 200;
  for (ConnectionId id = 0; id < 3 * edge_count; ++id) {
    ASSERT_TRUE(server.handle_request({}, id, make_request(id, id < 2 * edge_count ? 0 : 1)));
  }
  for (int tick_count = 1; tick_count * tick_period <= 201ms; ++tick_count) {
    EXPECT_LE(server.get_statistics().snapshot_count, tick_count * edge_count / 10);
    server.send_tick(TimePoint(tick_count * tick_period), apply_commands({}));
  }
  EXPECT_EQ(server.get_statistics().snapshot_count, edge_count);
}

TEST_F(FeedServerTest, rejects_inconsistent_requests) {
  ASSERT_TRUE(server.handle_request({}, 1, make_request(10, 0)));
  EXPECT_FALSE(server.handle_request({}, 1, make_request(11, 0)));
  EXPECT_FALSE(server.handle_request({}, 1, make_request(10, 0, 1)));
  EXPECT_FALSE(
      server.handle_request({}, 1, {{feed_protocol_versions.max + 1, feed_protocol_versions.max + 2}, 15'000, 10}));
  EXPECT_FALSE(server.handle_request({}, 1, {feed_protocol_versions, 14'000, 10}));
}

}  // namespace
}  // namespace twinrender
