#include "history/expect_guards.h"
#include "overload_support.h"

namespace twinrender {
namespace {

constexpr std::size_t crowd_count = 20;

/// Returns a crowd on s1 that taps 8 times a second, and players on s3 who cannot see it. Each edge has one feed node,
/// so a standby connection cannot replace a throttled one.
Scenario create_crowd(double duration_s) {
  Scenario scenario = create_street(3, duration_s);
  scenario.warmup_s = 2;
  scenario.logic_voters = 1;
  for (std::size_t index = 0; index < crowd_count; ++index) {
    add_player(scenario, 20, 20).taps[0].taps_per_s = 8;
  }
  add_players(scenario, 4, 600, 600);
  return scenario;
}

/// Returns the feed rate of s1 during the next second.
double measure_feed_kbit_per_s(SimulatedCluster& cluster) {
  const std::uint64_t byte_count = cluster.get_site("s1").get_statistics().feed.received_byte_count;
  cluster.advance_time(1s);
  return static_cast<double>(cluster.get_site("s1").get_statistics().feed.received_byte_count - byte_count) * 8e-3;
}

/// The parameter is the share of its rate that the feed keeps.
class ThrottledFeed : public testing::TestWithParam<double> {};

TEST_P(ThrottledFeed, moves_only_its_own_players_and_at_most_three_times_in_30_seconds) {
  SimulatedCluster cluster(create_crowd(75), get_tiny_game(), {.state_check_interval = ticks_per_second});
  cluster.advance_time(3s);
  cluster.get_site("s1").throttle_feed(GetParam() * measure_feed_kbit_per_s(cluster));
  EXPECT_TRUE(cluster.run_until([&] { return count_served_players(cluster, "s1") == 0; }, 3s));
  cluster.run_to_end();
  EXPECT_LE(cluster.evaluate_run().get_figure("recovery_max_ms").value_or(0), 2000);
  const std::vector<ScenarioPlayer>& players = cluster.get_scenario().players;
  for (std::size_t index = 0; index < players.size(); ++index) {
    EXPECT_LE(get_peak_attempt_count(cluster.get_attempts(players[index].id)), index < crowd_count ? 3 : 0)
        << players[index].id;
  }
}

INSTANTIATE_TEST_SUITE_P(FeedShares, ThrottledFeed, testing::Values(0.1, 0.5, 0.8, 0.9));

/// Returns the longest lag of a single site, whose players cannot leave, during 15 s at half of its feed rate.
Duration measure_throttled_lag() {
  Scenario scenario = create_crowd(20);
  scenario.sites.resize(1);
  SimulatedCluster cluster(scenario, get_tiny_game());
  cluster.advance_time(3s);
  cluster.get_site("s1").throttle_feed(measure_feed_kbit_per_s(cluster) / 2);
  // The edge's own feed_lag would be too low, because its tick clock comes over the throttled link too.
  const auto get_state_age = [&] {
    return cluster.get_time() -
           get_tick_duration(static_cast<std::int64_t>(cluster.get_site("s1").get_statistics().state_tick));
  };
  const Duration initial_age = get_state_age();
  Duration lag_max{};
  while (cluster.get_time() < 19s) {
    cluster.advance_time(100ms);
    lag_max = std::max(lag_max, get_state_age() - initial_age);
  }
  return lag_max;
}

TEST(UpdateFlood, skipping_to_a_snapshot_bounds_the_lag) {
  const Duration lag = measure_throttled_lag();
  EXPECT_GT(lag, 400ms);
  EXPECT_LT(lag, 1500ms);
}

/// Ten players ride into the cell of s2, whose feed is 200 ms late. Returns their attempts.
std::size_t count_attempts_at_lagging_site(bool is_lag_refusal_enabled) {
  Scenario scenario = create_street(2, 30);
  scenario.sites[1].backhaul_ms = 200;
  add_players(scenario, 10, 100, 400);
  SimulatedCluster cluster(scenario, get_tiny_game(), {.configure_edge = [&](std::size_t, EdgeSettings& settings) {
                             settings.is_lag_refusal_enabled = is_lag_refusal_enabled;
                           }});
  cluster.run_to_end();
  const Evaluation evaluation = cluster.evaluate_run();
  const std::size_t attempt_count = count_attempts(cluster, [](const HandoverRecord&) { return true; });
  testing::Test::RecordProperty(fmt::format("with_refusal_{}", is_lag_refusal_enabled),
                                fmt::format("{} attempts, {} missed refreshes, tap latency p99 {} ms", attempt_count,
                                            cluster.get_player_counters().missed_refresh_count,
                                            evaluation.get_figure("tap_latency_p99_ms").value()));
  return attempt_count;
}

TEST(UpdateFlood, a_lagging_site_attracts_no_twins) {
  EXPECT_GE(count_attempts_at_lagging_site(false), 10);
  EXPECT_EQ(count_attempts_at_lagging_site(true), 0);
}

/// Returns the figures of a crowd that riders cross, with one more player who taps flood_taps_per_s times a second
/// from 3 s to 4 s.
Evaluation play_crowd(double flood_taps_per_s) {
  Scenario scenario = create_crowd(14);
  add_players(scenario, 10, 220, 0);
  add_player(scenario, 20, 20).taps = {{3, 4, flood_taps_per_s}};
  SimulatedCluster cluster(scenario, get_tiny_game(), {.configure_player = enable_pose_tracker});
  cluster.run_to_end();
  EXPECT_EQ(cluster.get_site("s1").get_statistics().rate_limited_input_count > 0, flood_taps_per_s > 120);
  return cluster.evaluate_run();
}

TEST(UpdateFlood, riders_cross_a_tapping_crowd_within_the_guards) {
  const Evaluation evaluation = play_crowd(8);
  EXPECT_TRUE(have_promises_held(evaluation));
  expect_guards_passed(evaluation);
  EXPECT_EQ(evaluation.get_figure("handover_count"), 10);
}

TEST(UpdateFlood, a_flooding_client_loses_no_input_and_delays_nobody) {
  const Evaluation evaluation = play_crowd(250);
  EXPECT_TRUE(have_promises_held(evaluation));
  EXPECT_EQ(evaluation.get_figure("missed_refreshes_percent"), 0);
  // The flooding client makes less than a tenth of the taps.
  EXPECT_LT(evaluation.get_figure("tap_latency_p50_ms").value(),
            1.1 * play_crowd(8).get_figure("tap_latency_p50_ms").value());
}

}  // namespace
}  // namespace twinrender
