// Edges whose sessions see a crowd.
#include <gtest/gtest.h>

#include <random>

#include "logic/feed/feed_server.h"
#include "support/brute_force_nearest.h"
#include "support/feed_cluster.h"

namespace twinrender {
namespace {

struct MessageQueue final : MessageSender {
  void send_message(ConnectionId /*connection_id*/, Bytes message) override { messages.push_back(std::move(message)); }

  std::vector<Bytes> messages;
};

TEST(CrowdView, is_exact_if_the_edge_has_another_visible_entity_count_max_than_its_feed_node) {
  constexpr BootId boot_id = 10;
  LogicScript script;
  std::mt19937 random(1);
  std::uniform_int_distribution coordinate(-7500, 7500);
  std::vector<Command> joins{make_join(1, boot_id)};
  for (SessionId session_id = 2; session_id <= 5000; ++session_id) {
    joins.emplace_back(make_join(session_id, 11, {coordinate(random), coordinate(random)}));
  }
  script.apply_commands(joins);
  for (const std::uint32_t visible_count : {16, 256, 1024}) {
    const TickClock clock;
    MessageQueue requests;
    MessageQueue responses;
    FeedServer server(script.state, clock, responses);
    FeedClient client({boot_id, 1}, GameProfile{.visible_entity_count_max = visible_count}, requests);
    TimePoint now(1s);
    server.set_cluster_id(7);
    server.set_enabled(now, true);
    client.handle_connect(now, 0);
    for (; now < TimePoint(2s); now += 4ms) {
      client.poll(now);
      for (const Bytes& request : std::exchange(requests.messages, {})) {
        ASSERT_TRUE(server.handle_request(now, 0, decode_message<FeedRequest>(request).value()));
      }
      for (const Bytes& response : std::exchange(responses.messages, {})) {
        client.handle_message(now, 0, response);
      }
    }
    const WorldVersionPointer version = client.take_output().versions.at(0);
    VisibilityCache cache;
    std::vector<const Entity*> visible;
    std::ignore = version->collect_visible_entities(*version->find_session(1), cache, visible);
    std::vector<const Entity*> expected = script.state.get_entities().find_nearest({}, 15'000, visible_count + 1);
    std::erase_if(expected, [](const Entity* entity) { return entity->id == 1; });
    std::ranges::sort(visible, {}, &Entity::id);
    std::ranges::sort(expected, {}, &Entity::id);
    EXPECT_TRUE(copy_entities(visible) == copy_entities(expected)) << "visible_count=" << visible_count;
  }
}

/// The parameter is the time in milliseconds that the backhaul takes for a snapshot with the crowd.
class LargeSnapshot : public testing::TestWithParam<int>, public FeedCluster {
 protected:
  static constexpr WorldPosition crowd_position{1'000'000, 0};

  LargeSnapshot() {
    move_leader_from_first_node();
    client.submit_command(make_join(1, boot_id));
    for (SessionId session_id = 2; session_id <= 10'000; ++session_id) {
      client.submit_command(make_join(session_id, boot_id, crowd_position));
      client.submit_command(DetachCommand{session_id, 1});
      run_for(250us);
    }
    run_for(10s);
    const std::uint64_t initial_byte_count = client.get_statistics().received_byte_count;
    move_viewer(crowd_position);
    const auto crowd_size = static_cast<std::int64_t>(client.get_statistics().received_byte_count - initial_byte_count);
    EXPECT_GT(crowd_size, 50'000);
    time_per_byte_ = Duration(GetParam() * 1ms) / crowd_size;
  }

  void move_viewer(WorldPosition position) {
    const SessionView& session = *version->find_session(1);
    client.submit_command(InputCommand{1, session.input_sequence + 1, session.input_sequence,
                                       MarkerGame::encode_position(position), session.incarnation_number});
    run_for(200ms);
  }

  void limit_backhaul() {
    for (const auto& node : nodes) {
      node->downlink.time_per_byte = time_per_byte_;
    }
  }

  void expect_steady_feed_after(Duration settling_time) {
    run_for(settling_time);
    const std::uint64_t snapshot_count = client.get_statistics().snapshot_count;
    take_longest_gap();
    run_for(20s);
    EXPECT_EQ(client.get_statistics().snapshot_count, snapshot_count);
    EXPECT_LE(take_longest_gap(), 35ms);
    EXPECT_NE(version->find_session(1), nullptr);
  }

 private:
  Duration time_per_byte_{};
};

INSTANTIATE_TEST_SUITE_P(TransmissionTimes, LargeSnapshot, testing::Values(700, 2000, 5000));

TEST_P(LargeSnapshot, is_not_repeated_after_a_failover) {
  limit_backhaul();
  kill_node(0);
  expect_steady_feed_after(GetParam() * 5ms);
}

TEST_P(LargeSnapshot, is_not_repeated_after_an_arrival_at_the_crowd) {
  move_viewer({});
  limit_backhaul();
  move_viewer(crowd_position);
  expect_steady_feed_after(10s + GetParam() * 5ms);
}

TEST_P(LargeSnapshot, is_not_repeated_for_a_return_to_the_preferred_node) {
  kill_node(0);
  run_for(1s);
  start_node(0);
  limit_backhaul();
  expect_steady_feed_after(12s + GetParam() * 2ms);
  EXPECT_EQ(client.get_active_connection(), 0U);
}

TEST(SendWindow, is_not_filled_by_a_snapshot_above_unacknowledged_byte_count_max) {
  SendWindow window;
  window.add_update(2 * unacknowledged_byte_count_max);
  window.add_update(unacknowledged_byte_count_max - 1);
  EXPECT_FALSE(window.is_full());
  window.add_update(1);
  EXPECT_TRUE(window.is_full());
}

}  // namespace
}  // namespace twinrender
