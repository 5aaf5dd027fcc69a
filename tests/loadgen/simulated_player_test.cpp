// No edge answers here. The simulator's tests and the end-to-end tests cover players that receive frames.
#include "loadgen/simulated_player.h"

#include <gmock/gmock.h>

#include "creatures/creatures_game.h"
#include "two_site_scenario.h"

namespace twinrender {
namespace {

using testing::_;
using testing::AllOf;
using testing::Field;

class MockHistory : public HistorySink {
 public:
  MOCK_METHOD(void, record_input, (std::size_t, InputSequence, InputKind, ByteView, std::int64_t), (override));
  MOCK_METHOD(void, record_acknowledgement, (std::size_t, InputSequence, Tick, std::int64_t), (override));
  MOCK_METHOD(void, record_frame, (std::size_t, const FrameRecord&), (override));
  MOCK_METHOD(void, record_handover, (std::size_t, const HandoverRecord&), (override));
  MOCK_METHOD(void, record_join_refusal, (std::size_t, std::int64_t), (override));
  MOCK_METHOD(void, record_leave, (std::size_t), (override));
};

class Player : public testing::Test, public DatagramSender {
 protected:
  static constexpr TimePoint start_time{5s + 700ns};

  Player() {
    ON_CALL(history, record_input)
        .WillByDefault([this](std::size_t, InputSequence sequence, InputKind kind, ByteView, std::int64_t created_us) {
          EXPECT_EQ(sequence, input_times_us.size() + 1);
          input_times_us.push_back(created_us);
          move_count += kind == InputKind::move ? 1 : 0;
        });
  }

  void send_segments(const Address& /*destination*/, ByteView data, std::size_t /*segment_size*/) override {
    datagrams.emplace_back(data.begin(), data.end());
  }

  SimulatedPlayer create_player() { return {context, 0, {issue_credentials({}, 1, 100), start_time}, *this}; }

  /// Runs each timeout lateness after its deadline, and returns the last deadline.
  static TimePoint run_until_finished(SimulatedPlayer& player, Duration lateness = {}) {
    TimePoint deadline;
    while (!player.is_finished()) {
      deadline = player.get_deadline();
      player.handle_timeout(deadline + lateness);
    }
    return deadline;
  }

  Scenario scenario = create_two_site_scenario();
  std::unique_ptr<Game> game = create_creatures_game();
  testing::NiceMock<MockHistory> history;
  PlayerContext context{scenario, *game, std::make_shared<SiteList>(SiteList{{"a", {}, {{1}, 1}}}), history};
  std::vector<Bytes> datagrams;
  std::vector<std::int64_t> input_times_us;
  int move_count = 0;
};

TEST_F(Player, joins_through_the_link_and_leaves_at_its_last_waypoint) {
  SimulatedPlayer player = create_player();
  EXPECT_EQ(player.get_deadline(), start_time + 1s);
  EXPECT_EQ(player.get_client(), nullptr);
  player.handle_timeout(start_time + 1003ms - 1ns);
  EXPECT_NE(player.get_client(), nullptr);
  EXPECT_TRUE(datagrams.empty());
  player.handle_timeout(start_time + 1003ms);
  EXPECT_FALSE(datagrams.empty());

  EXPECT_CALL(history, record_leave(0));
  const TimePoint end_time = run_until_finished(player);
  EXPECT_GE(end_time, start_time + 11s);
  EXPECT_LE(end_time, start_time + 11'003ms);
  EXPECT_EQ(move_count, 20);
  EXPECT_EQ(context.counters.active_player_count, 0U);
}

TEST_F(Player, passes_a_datagram_to_the_relay_at_once_with_the_end_of_its_link_delay) {
  struct RecordingRelay final : LinkRelay {
    [[nodiscard]] bool is_remote(const Address& /*edge*/) const override { return true; }
    void send_datagram(const Address& /*edge*/, ByteView /*datagram*/, TimePoint delivery_time) override {
      delivery_times.push_back(delivery_time);
    }
    std::vector<TimePoint> delivery_times;
  } relay;
  SimulatedPlayer player(
      context, 0, {.credentials = issue_credentials({}, 1, 100), .start_time = start_time, .relay = &relay}, *this);
  player.handle_timeout(start_time + 1s);
  EXPECT_THAT(relay.delivery_times, AllOf(testing::SizeIs(testing::Gt(0)), testing::Each(start_time + 1003ms)));
  run_until_finished(player);
  EXPECT_TRUE(datagrams.empty());
}

TEST_F(Player, later_joins_get_the_servers_that_have_replaced_the_first) {
  const SiteDescriptor replacement{"a-1", {}, {{1}, 2}};
  const SiteDescriptor distant{"b", {1, 1}, {{1}, 3}};
  context.update_sites({.center = distant.position, .radius_m = 100, .sites = {distant}});
  context.update_sites({.center = replacement.position, .radius_m = 100, .sites = {replacement}});
  EXPECT_THAT(*context.sites, testing::UnorderedElementsAre(replacement, distant));
}

TEST_F(Player, inputs_beyond_the_clients_queue_are_recorded_in_order) {
  scenario.duration_s = 6;
  scenario.players[0].taps = {{0, 100, 200}};
  SimulatedPlayer player = create_player();
  run_until_finished(player);
  EXPECT_NEAR(input_times_us.size(), 1010, 100);
  EXPECT_GE(input_times_us.front(), 1'000'000);
  EXPECT_LE(input_times_us.back(), 6'000'000);
  EXPECT_EQ(context.counters.skipped_input_count, 0U);
}

TEST_F(Player, late_timeouts_change_nothing_that_the_client_sees) {
  scenario.link = {};
  scenario.players[0].taps = {{0, 100, 5}};
  SimulatedPlayer punctual = create_player();
  run_until_finished(punctual);
  const auto expected_datagrams = std::exchange(datagrams, {});
  const auto expected_times_us = std::exchange(input_times_us, {});
  SimulatedPlayer late = create_player();
  run_until_finished(late, 70ms);
  EXPECT_EQ(datagrams, expected_datagrams);
  EXPECT_EQ(input_times_us, expected_times_us);
}

TEST_F(Player, datagram_reaches_the_client_only_after_the_link) {
  scenario.link.base_delay_ms = 100;
  SimulatedPlayer player = create_player();
  player.handle_timeout(start_time + 1s);
  // The host is late: the player's timeouts since 1 s have not run.
  player.handle_datagram(start_time + 2s, {{1}, 1}, Bytes(100, 4));
  player.handle_datagram(start_time + 2s, {{1}, 2}, Bytes(100, 4));
  EXPECT_EQ(context.counters.discarded_datagram_count, 1U);
  player.handle_timeout(start_time + 2100ms - 1ns);
  EXPECT_EQ(player.get_client()->get_status().rejected_datagram_count, 0U);
  player.handle_timeout(start_time + 2100ms + tick_period);
  EXPECT_EQ(player.get_client()->get_status().rejected_datagram_count, 1U);
}

TEST_F(Player, very_late_host_discards_stale_datagrams) {
  SimulatedPlayer player = create_player();
  player.handle_timeout(start_time + 20s);
  EXPECT_TRUE(player.is_finished());
  EXPECT_TRUE(datagrams.empty());
  EXPECT_GT(context.counters.discarded_datagram_count, 0U);
}

TEST_F(Player, suspended_player_creates_no_input) {
  SimulatedPlayer player = create_player();
  player.handle_timeout(start_time + 2s);
  player.suspend_until(start_time + 7s);
  run_until_finished(player);
  EXPECT_EQ(input_times_us.at(2), 7'000'000);
  EXPECT_EQ(move_count, 11);
}

TEST_F(Player, switch_time_equals_its_display_time_and_join_is_no_handover) {
  PlayerRecorder recorder(context, 0, start_time);
  const TimePoint request_time = start_time + 1'000'900ns;
  const Duration switched_after = 2'000'900ns;
  EXPECT_CALL(history, record_frame(_, Field(&FrameRecord::display_us, 3001)));
  EXPECT_CALL(history, record_handover(_, AllOf(Field(&HandoverRecord::start_us, 1000),
                                                Field(&HandoverRecord::switch_us, testing::Optional(3001)))));
  recorder.record_refresh(request_time + switched_after, PresentedFrame{}, {}, {}, {}, {});
  for (const AttemptKind kind : {AttemptKind::join, AttemptKind::handover}) {
    recorder.record_event({}, AttemptFinished{request_time, {.kind = kind, .switched_after = switched_after}});
  }
}

}  // namespace
}  // namespace twinrender
