#include "logic/state/session_table.h"
#include "radio_fixture.h"

namespace twinrender {
namespace {

class Interruption : public testing::TestWithParam<HandoverPhase> {
 protected:
  void SetUp() override {
    cluster.advance_time(2s);
    ASSERT_TRUE(cluster.run_until_phase("p1", GetParam()));
  }

  /// p1 crosses one boundary after 5 s, and then stands at s2.
  static Scenario create_scenario() {
    Scenario scenario = create_street(2, 150);
    std::vector<Waypoint>& waypoints = add_player(scenario, 0, street_site_spacing_m).waypoints;
    waypoints.insert(waypoints.end() - 1, {10, waypoints.back().position});
    return scenario;
  }

  /// Expects that the player ends up at s2, with one instance, and that its leave releases everything.
  void expect_clean_ending() {
    EXPECT_TRUE(cluster.run_until_served_by("p1", "s2", 20s));
    EXPECT_TRUE(cluster.run_until([&] { return count_instances(cluster) == 1; }, 7s));
    cluster.advance_time(2s);
    expect_order_and_inputs_intact(cluster.evaluate_run());
    EXPECT_TRUE(cluster.run_until([&] { return cluster.is_idle(); }, 1s));
  }

  void expect_resumption_after_suspension(Duration duration) {
    player.suspend(duration);
    cluster.advance_time(duration - 1ms);
    const std::size_t frame_count = log.get_frames().size();
    ASSERT_TRUE(run_until_frame(cluster, 500ms));
    const FrameRecord& before = log.get_frames()[frame_count - 1];
    const FrameRecord& after = log.get_frames()[frame_count];
    EXPECT_NEAR(static_cast<double>(after.tick - before.tick),
                static_cast<double>(count_ticks((after.display_us - before.display_us) * 1us)), 2);
    expect_clean_ending();
  }

  FrameLog log;
  SimulatedCluster cluster{create_scenario(), get_tiny_game(), {.history = &log}};
  SimulatedDevice& player = cluster.get_player("p1");
};

TEST_P(Interruption, tunnel_ends_with_frames_within_500_milliseconds) {
  player.cut_radio(4s);
  cluster.advance_time(4s);
  EXPECT_TRUE(run_until_frame(cluster, 500ms));
  expect_clean_ending();
}

TEST_P(Interruption, short_suspension_resumes_at_the_current_tick) {
  expect_resumption_after_suspension(1s);
}

TEST_P(Interruption, suspension_beyond_the_lease_resumes_at_the_current_tick) {
  expect_resumption_after_suspension(10s);
}

TEST_P(Interruption, suspension_beyond_the_session_timeout_closes_the_session) {
  const Duration duration = get_tick_duration(session_timeout_entry_count) + 10s;
  player.suspend(duration);
  cluster.advance_time(duration - 1ms);
  EXPECT_TRUE(cluster.is_idle());
  EXPECT_FALSE(run_until_frame(cluster, 1s));
  EXPECT_EQ(cluster.get_player_counters().expired_session_count, 1);
  EXPECT_TRUE(cluster.is_idle());
}

TEST_P(Interruption, both_sites_follow_a_new_port_and_a_new_ip_address) {
  const Address old_address = player.get_address();
  // The filter delays one datagram from old_address to each site that the player uses.
  std::map<std::size_t, Bytes> delayed_datagrams;
  cluster.set_datagram_filter([&](const RadioDatagram& datagram) {
    return datagram.direction == LinkDirection::downlink ||
           !delayed_datagrams.try_emplace(datagram.site_index, datagram.data.begin(), datagram.data.end()).second;
  });
  ASSERT_TRUE(cluster.run_until([&] { return !delayed_datagrams.empty(); }, 20ms));
  cluster.set_datagram_filter(nullptr);

  const std::int64_t change_us = cluster.get_time() / 1us;
  player.change_address();
  cluster.advance_time(100ms);
  player.change_ip_address();
  cluster.advance_time(150ms);
  for (const auto& [site_index, datagram] : delayed_datagrams) {
    cluster.get_sites()[site_index]->receive_datagram(old_address, datagram);
  }
  cluster.advance_time(2s);

  EXPECT_LT(get_longest_gap(log.get_frames(), change_us), 4 * tick_period + 1ms);
  EXPECT_LT(get_longest_gap(log.get_frames(), change_us + 250'000), tick_period + 1ms);
  EXPECT_EQ(log.get_frames().back().stream_epoch, 2);
  expect_clean_ending();
}

INSTANTIATE_TEST_SUITE_P(Phases, Interruption, testing::ValuesIn(attempt_phases));

}  // namespace
}  // namespace twinrender
