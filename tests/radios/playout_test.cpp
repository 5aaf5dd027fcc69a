#include "history/expect_guards.h"
#include "radio_fixture.h"

namespace twinrender {
namespace {

constexpr std::size_t rider_count = 16;

/// Returns a ride whose second handover, at about 15 s, is the only one after the warm-up.
Scenario create_warm_ride(const LinkParameters& link = {}) {
  Scenario scenario = create_riders(rider_count, 2);
  scenario.warmup_s = 10;
  scenario.link = link;
  return scenario;
}

/// Returns the largest difference of tick and state tick among the frames displayed in [start_s, end_s).
TickCount get_state_lag_max(const std::vector<FrameRecord>& frames, std::int64_t start_s, std::int64_t end_s) {
  TickCount lag = 0;
  for (const FrameRecord& frame : frames) {
    if (frame.display_us >= start_s * 1'000'000 && frame.display_us < end_s * 1'000'000) {
      lag = std::max(lag, frame.tick - frame.state_tick);
    }
  }
  return lag;
}

class PlayoutCodec : public testing::TestWithParam<std::string> {
 protected:
  static Evaluation run_with_codec(Scenario scenario) {
    scenario.codec_name = GetParam();
    return run_scenario(scenario, get_creatures_game());
  }

  static void expect_guards_of_codec_passed(Evaluation evaluation) {
    // The limit on bytes is defined for the reference profile's codec.
    std::erase_if(evaluation.real_conditions_guards, [](const GuardResult& guard) {
      return guard.figure_name == "bytes_per_frame" && GetParam() != "inter";
    });
    expect_real_conditions_guards_passed(evaluation);
  }

  static void expect_gaps_bridged(const Evaluation& evaluation) {
    expect_handovers_without_freeze(evaluation, rider_count);
    expect_guards_of_codec_passed(evaluation);
  }
};

TEST_P(PlayoutCodec, bridges_a_stall_in_every_second) {
  expect_gaps_bridged(run_with_codec(create_warm_ride({.stall_ms = 80})));
}

TEST_P(PlayoutCodec, bridges_a_blackout_in_every_second) {
  expect_gaps_bridged(run_with_codec(create_warm_ride({.blackout_ms = 60})));
}

TEST_P(PlayoutCodec, bridges_bursts_of_packets_on_a_long_path) {
  expect_gaps_bridged(
      run_with_codec(create_warm_ride({.base_delay_ms = 12, .loss_percent = 2, .loss_burst_packets = 4})));
}

TEST_P(PlayoutCodec, bridges_bursts_in_time_on_a_long_path) {
  // These lengths have no upper bound, so some exceed any budget. Without one, 3% of the refreshes are missed.
  const LinkParameters link{.base_delay_ms = 12, .loss_percent = 2, .loss_burst_ms = 20};
  EXPECT_LE(run_with_codec(create_warm_ride(link)).get_figure("missed_refreshes_percent"), 0.2);
  // The guards are defined for a rush hour, with its warm-up and its share of the time near a handover.
  Scenario scenario = create_riders(rider_count / 2, 4);
  scenario.warmup_s = 20;
  scenario.link = link;
  add_players(scenario, 3 * rider_count, 0, 0);
  const Evaluation evaluation = run_with_codec(scenario);
  EXPECT_EQ(evaluation.get_figure("handover_count"), rider_count);
  expect_guards_of_codec_passed(evaluation);
}

TEST_P(PlayoutCodec, bridges_the_pauses_of_every_edge) {
  Scenario scenario = create_warm_ride();
  for (std::size_t index = 0; index < scenario.sites.size(); ++index) {
    scenario.node_stalls.push_back({FaultTarget::edge_site, index, 0.5 * static_cast<double>(index + 1), 20, 2, 0.04});
  }
  expect_gaps_bridged(run_with_codec(scenario));
}

INSTANTIATE_TEST_SUITE_P(Codecs, PlayoutCodec, testing::Values("inter", "tile"));

TEST(Playout, costs_nothing_on_the_reference_link) {
  const Evaluation evaluation = run_scenario(create_warm_ride());
  expect_guards_passed(evaluation);
  EXPECT_EQ(evaluation.get_figure("predicted_frames_percent"), 0);
  EXPECT_LE(evaluation.get_figure("pose_age_p99_ms"), 36);
}

TEST(Playout, spends_nothing_on_stalls_far_beyond_the_budget) {
  for (const auto& [stall_ms, latency_budget] : {std::pair{200.0, 50ms}, {80.0, 0ms}}) {
    Scenario scenario = create_warm_ride({.stall_ms = stall_ms, .stall_period_s = 2});
    scenario.client.latency_budget = latency_budget;
    const Evaluation evaluation = run_scenario(scenario);
    EXPECT_GT(evaluation.get_figure("missed_refreshes_percent"), 1);
    EXPECT_LE(evaluation.get_figure("pose_age_p50_ms"), 36);
    EXPECT_LE(evaluation.get_figure("tap_latency_p50_ms"), 80);
  }
}

TEST(Playout, gives_the_lead_back_without_a_repeated_or_skipped_tick) {
  Scenario scenario = create_street(1, 20);
  add_player(scenario, 0, 0);
  scenario.link_events = {{.start_s = 0, .end_s = 6, .overrides = {{&LinkParameters::stall_ms, 80}}}};
  scenario.warmup_s = 4;
  FrameLog log;
  const Evaluation evaluation = run_scenario(scenario, get_tiny_game(), {.history = &log});
  EXPECT_TRUE(have_promises_held(evaluation));
  EXPECT_EQ(evaluation.get_figure("missed_refresh_count"), 0);
  EXPECT_GE(get_state_lag_max(log.get_frames(), 4, 6), 1);
  EXPECT_EQ(get_state_lag_max(log.get_frames(), 18, 20), 0);
  const auto frames = log.get_frames() | std::views::drop(4 * ticks_per_second);
  EXPECT_EQ(frames.back().tick - frames.front().tick + 1, frames.size());
}

TEST(Playout, serves_a_slow_site_beyond_the_reach_of_the_join_by_state_lag) {
  Scenario scenario = create_riders(4, 6);
  scenario.sites[5].backhaul_ms = 60;
  FrameLog log;
  const Evaluation evaluation = run_scenario(scenario, get_tiny_game(), {.history = &log});
  expect_handovers_without_freeze(evaluation, 24);
  EXPECT_EQ(evaluation.get_figure("missed_refresh_count"), 0);
  EXPECT_EQ(get_state_lag_max(log.get_frames(), 1, 40), 0);
  EXPECT_GE(get_state_lag_max(log.get_frames(), 48, 52), 1);
  EXPECT_EQ(get_state_lag_max(log.get_frames(), 58, 60), 0);
}

TEST(Playout, learns_a_recurring_delay_that_builds_up_gradually) {
  for (const double ramp_s : {0.2, 0.4, 0.8}) {
    SCOPED_TRACE(ramp_s);
    Scenario scenario = create_street(1, 30);
    scenario.warmup_s = 12;
    scenario.link.loss_percent = 0;
    add_players(scenario, 8, 0, 0);
    // Every 3 s, a download fills a queue to 40 ms in each direction, which then drains as fast.
    for (int start_s = 2; start_s < 28; start_s += 3) {
      for (int delay_ms = 1; delay_ms <= 40; ++delay_ms) {
        scenario.link_events.push_back({.start_s = start_s + ramp_s * delay_ms / 41,
                                        .end_s = start_s + ramp_s * (2 - delay_ms / 41.0),
                                        .overrides = {{&LinkParameters::base_delay_ms, 3 + delay_ms}}});
      }
    }
    EXPECT_LE(run_scenario(scenario).get_figure("missed_refreshes_percent"), 0.05);
  }
}

TEST(Playout, bridges_a_first_stall_of_80_ms_in_most_handovers_on_a_long_path) {
  Scenario scenario = create_riders(40);
  scenario.link.base_delay_ms = 6;
  for (std::size_t index = 0; index < scenario.sites.size(); ++index) {
    scenario.node_stalls.push_back({FaultTarget::edge_site, index, 4.5, 5, 2, 0.08});
  }
  const Evaluation evaluation = run_scenario(scenario);
  EXPECT_EQ(evaluation.get_figure("handover_count"), 40);
  EXPECT_LE(evaluation.get_figure("frozen_handover_count"), 2);
  EXPECT_LE(evaluation.get_figure("tap_latency_p99_ms"), 150);
}

TEST(Resends, add_little_traffic_when_most_frames_are_overdue) {
  const auto count_bytes = [](double jitter_ms) {
    Scenario scenario = create_street(1, 20);
    add_players(scenario, 4, 0, 0);
    scenario.link = {.jitter_ms = jitter_ms, .loss_percent = 0, .stall_ms = jitter_ms * 20, .stall_period_s = 0.12};
    scenario.client.is_adaptive_parity_enabled = false;
    const Evaluation evaluation = run_scenario(scenario, get_creatures_game());
    return *evaluation.get_figure("bytes_per_frame") * *evaluation.get_figure("frames_displayed");
  };
  EXPECT_LT(count_bytes(4), 1.7 * count_bytes(0));
}

TEST(EdgeStall, freezes_no_handover_soon_after_a_single_earlier_one) {
  Scenario scenario = create_riders(20);
  for (const std::size_t site_index : {0, 1}) {
    // The stalls start at 2 s, before the handovers' windows, and at 4.8 s, within them.
    scenario.node_stalls.push_back({FaultTarget::edge_site, site_index, 2, 5, 2.8, 0.06});
  }
  expect_handovers_without_freeze(run_scenario(scenario), 20);
}

/// Returns a street on which the players keep all of the default budget as state lag.
Scenario create_lagged_players() {
  Scenario scenario = create_street(2, 10);
  add_players(scenario, 8, 140, 140);
  scenario.link.position_noise_m = 0;
  scenario.client.handover_extra_lead = scenario.client.latency_budget;
  scenario.warmup_s = 2;
  return scenario;
}

TEST(Resends, continue_while_an_edge_has_frequent_short_stalls) {
  Scenario scenario = create_lagged_players();
  scenario.link.base_delay_ms = 10;
  for (const std::size_t site_index : {0, 1}) {
    scenario.node_stalls.push_back({FaultTarget::edge_site, site_index, 2, 10, 0.03, 0.015});
  }
  for (int start_s = 3; start_s < 10; ++start_s) {
    scenario.link_events.push_back(
        {.start_s = 1.0 * start_s, .end_s = start_s + 0.015, .overrides = {{&LinkParameters::loss_percent, 100}}});
  }
  EXPECT_EQ(run_scenario(scenario).get_figure("missed_refreshes_percent"), 0);
}

TEST(StateLag, still_hides_a_leader_failover) {
  FrameLog log;
  SimulatedCluster cluster(create_lagged_players(), get_tiny_game(), {.history = &log});
  for (int count = 0; count < 3; ++count) {
    cluster.advance_time(2s);
    SimulatedLogicNode* leader = cluster.find_leader();
    ASSERT_NE(leader, nullptr);
    leader->pause();
    cluster.advance_time(1s);
    EXPECT_NE(cluster.find_leader(), leader);
    leader->resume();
  }
  cluster.run_to_end();
  const Evaluation evaluation = cluster.evaluate_run();
  EXPECT_TRUE(have_promises_held(evaluation));
  EXPECT_GE(get_state_lag_max(log.get_frames(), 1, 2), 5);
  EXPECT_EQ(evaluation.get_figure("missed_refresh_count"), 0);
  EXPECT_EQ(evaluation.get_figure("ungated_switch_count"), 0);
}

TEST(StateLag, does_not_hold_up_a_recovery) {
  Scenario scenario = create_lagged_players();
  scenario.faults = {{.at_s = 4, .action = FaultAction::kill, .target = FaultTarget::edge_site, .target_index = 0}};
  const Evaluation evaluation = run_scenario(scenario);
  EXPECT_TRUE(have_promises_held(evaluation));
  EXPECT_EQ(evaluation.get_figure("recovery_count"), 8);
  EXPECT_LE(evaluation.get_figure("recovery_max_ms"), 400);
}

}  // namespace
}  // namespace twinrender
