#include <numeric>

#include "client/playout/playout_controller.h"
#include "history/expect_guards.h"
#include "radio_fixture.h"
#include "support/known_issue.h"

namespace twinrender {
namespace {

TEST(Jitter, two_milliseconds_with_duplicates_keep_the_guards) {
  Scenario scenario = create_riders(40, 3);
  scenario.link = {.jitter_ms = 2, .duplicate_percent = 5};
  const Evaluation evaluation = run_scenario(scenario, get_tiny_game(), {.configure_player = enable_pose_tracker});
  expect_handovers_without_freeze(evaluation, 120);
  expect_guards_passed(evaluation);
}

/// Calls check_scenario with each of 20 seeds in scenario.
void check_each_seed(Scenario& scenario, const std::function<void()>& check_scenario) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    scenario.seed = seed;
    check_scenario();
  }
}

class IndependentLoss : public testing::TestWithParam<double> {};

TEST_P(IndependentLoss, freezes_no_handover) {
  Scenario scenario = create_riders(40);
  scenario.link.loss_percent = GetParam();
  check_each_seed(scenario, [&] {
    const Evaluation evaluation = run_scenario(scenario, get_creatures_game());
    expect_handovers_without_freeze(evaluation, 40);
    EXPECT_LE(evaluation.get_figure("pose_age_p99_ms").value(), 50);
  });
}

TEST_P(IndependentLoss, freezes_no_handover_when_it_starts_suddenly) {
  Scenario scenario = create_riders(60);
  // The handovers start between 3.5 and 5.5 s.
  scenario.link_events = {{.start_s = 4.5, .end_s = 7, .overrides = {{&LinkParameters::loss_percent, GetParam()}}}};
  expect_handovers_without_freeze(run_scenario(scenario, get_creatures_game()), 60);
  // Until parity has started, a frame and its resend may both be lost, so all seeds together keep only the p99.
  double frozen_count = 0;
  check_each_seed(scenario, [&] {
    const Evaluation evaluation = run_scenario(scenario, get_creatures_game());
    EXPECT_EQ(evaluation.get_figure("handover_count"), 60);
    frozen_count += evaluation.get_figure("frozen_handover_count").value();
  });
  EXPECT_LT(frozen_count, 0.01 * 20 * 60);
}

TEST_P(IndependentLoss, is_repaired_at_edges_that_stall_briefly) {
  Scenario scenario = create_riders(40);
  scenario.link.loss_percent = GetParam();
  scenario.warmup_s = 2;
  for (std::size_t index = 0; index < scenario.sites.size(); ++index) {
    scenario.node_stalls.push_back({FaultTarget::edge_site, index, 0.5, 10, 2, 0.015});
  }
  check_each_seed(scenario, [&] {
    EXPECT_LE(run_scenario(scenario, get_creatures_game()).get_figure("missed_refreshes_percent"), 0.05);
  });
}

INSTANTIATE_TEST_SUITE_P(Percent, IndependentLoss, testing::Values(1, 2, 5));

TEST(LossyDestination, is_not_switched_to_until_its_path_recovers) {
  Scenario scenario = create_street(2, 20);
  for (int count = 0; count < 20; ++count) {
    add_player(scenario, 0, 0).waypoints = {
        {0, {100, 0}}, {3, {street_site_spacing_m, 0}}, {20, {street_site_spacing_m, 0}}};
  }
  scenario.link_events = {{0, 8, std::nullopt, std::vector<std::size_t>{1}, {{&LinkParameters::loss_percent, 40}}}};
  SimulatedCluster cluster(scenario, get_creatures_game());
  cluster.run_to_end();
  const Evaluation evaluation = cluster.evaluate_run();
  EXPECT_TRUE(have_promises_held(evaluation));
  EXPECT_EQ(evaluation.get_figure("freeze_max_ms"), 0);
  EXPECT_EQ(evaluation.get_figure("handover_count"), 20);
  EXPECT_EQ(cluster.get_attempts("p1").front().reason, "twin_lossy");
}

/// Returns the share of frozen handovers to a site that loses 10% in bursts of burst_length packets, over seed_count
/// runs.
double measure_frozen_share_on_bursty_path(std::size_t rider_count, std::uint64_t seed_count, double burst_length = 5,
                                           double completed_share_min = 0.8) {
  double handover_count = 0;
  double frozen_count = 0;
  for (std::uint64_t seed = 1; seed <= seed_count; ++seed) {
    Scenario scenario = create_riders(rider_count);
    scenario.seed = seed;
    scenario.link_events = {
        {.start_s = 0,
         .end_s = 10,
         .site_indexes = std::vector<std::size_t>{1},
         .overrides = {{&LinkParameters::loss_percent, 10}, {&LinkParameters::loss_burst_packets, burst_length}}}};
    const Evaluation evaluation = run_scenario(scenario);
    handover_count += evaluation.get_figure("handover_count").value();
    frozen_count += evaluation.get_figure("frozen_handover_count").value();
  }
  EXPECT_GT(handover_count, completed_share_min * static_cast<double>(rider_count * seed_count));
  return frozen_count / handover_count;
}

TEST(LossyDestination, with_bursts_freezes_no_handover_of_a_crowd) {
  EXPECT_EQ(measure_frozen_share_on_bursty_path(60, 1), 0);
  EXPECT_LT(measure_frozen_share_on_bursty_path(60, 8), 0.01);
}

TEST(LossyDestination, with_bursts_rarely_freezes_a_single_rider) {
  EXPECT_LT(measure_frozen_share_on_bursty_path(1, 400), 0.03);
}

TEST(KnownIssue, handovers_onto_a_bursty_path_complete) {
  EXPECT_KNOWN_FAILURE(measure_frozen_share_on_bursty_path(1, 150, 5, 0.99));
}

// See docs/known-issues.md. With bursts of 5, the share is too near 1% to exceed it reliably.
TEST(KnownIssue, handovers_of_a_single_rider_onto_a_bursty_path_keep_the_p99) {
  const double frozen_share = measure_frozen_share_on_bursty_path(1, 300, 10, 0.5);
  EXPECT_KNOWN_FAILURE(EXPECT_LE(frozen_share, 0.01));
}

TEST(BurstLoss, freezes_no_handover_soon_after_it_begins_together_with_jitter) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    Scenario scenario = create_riders(60, 2);
    scenario.seed = seed;
    // The windows of the second handovers start at 13 s.
    scenario.link_events = {{.start_s = 10,
                             .end_s = 20,
                             .overrides = {{&LinkParameters::jitter_ms, 4},
                                           {&LinkParameters::loss_percent, 2},
                                           {&LinkParameters::loss_burst_packets, 4}}}};
    const Evaluation evaluation = run_scenario(scenario);
    EXPECT_EQ(evaluation.get_figure("handover_count"), 120) << "seed=" << seed;
    EXPECT_EQ(evaluation.get_figure("freeze_p99_ms"), 0) << "seed=" << seed;
  }
}

/// Returns whether s1 drains within timeout, if its lossy_site_count nearest sites lose 40% and the next one nothing.
bool drain_past_lossy_sites(std::size_t lossy_site_count, Duration timeout) {
  Scenario scenario = create_street(lossy_site_count + 2, to_seconds(timeout) + 2);
  add_players(scenario, 10, 0, 0);
  std::vector<std::size_t> site_indexes(lossy_site_count);
  std::iota(site_indexes.begin(), site_indexes.end(), 1);
  scenario.link_events = {{0, scenario.duration_s, std::nullopt, site_indexes, {{&LinkParameters::loss_percent, 40}}}};
  SimulatedCluster cluster(scenario, get_creatures_game());
  cluster.advance_time(1s);
  cluster.get_site("s1").get_node().start_drain(100);
  return cluster.run_until([&] { return cluster.get_site("s1").get_statistics().instance_count == 0; }, timeout);
}

TEST(LossyDestination, several_do_not_keep_a_drain_from_a_clean_site) {
  EXPECT_TRUE(drain_past_lossy_sites(2, 6s));
  EXPECT_TRUE(drain_past_lossy_sites(3, 7s));
}

TEST(HeavyLoss, does_not_send_joins_to_a_distant_site) {
  Scenario scenario = create_street(4, 3);
  scenario.link.loss_percent = 35;
  add_players(scenario, 100, 0, 0);
  SimulatedCluster cluster(scenario, get_tiny_game());
  cluster.advance_time(1500ms);
  EXPECT_GE(cluster.get_site("s1").get_statistics().instance_count, 98);
}

TEST(BurstLoss, freezes_handovers_only_without_recovery) {
  Scenario scenario = create_riders(40, 2);
  scenario.link = {.loss_percent = 1, .loss_burst_packets = 3};
  check_each_seed(scenario, [&] {
    expect_handovers_without_freeze(run_scenario(scenario), 80);
    const Evaluation evaluation = run_scenario(scenario, get_tiny_game(), {.configure_player = enable_pose_tracker});
    expect_handovers_without_freeze(evaluation, 80);
    expect_real_conditions_guards_passed(evaluation);
    EXPECT_LE(evaluation.get_figure("tap_latency_p99_ms"), 150);

    Scenario unprotected_scenario = scenario;
    unprotected_scenario.client.is_adaptive_parity_enabled = false;
    unprotected_scenario.client.is_retransmission_enabled = false;
    EXPECT_GT(run_scenario(unprotected_scenario).get_figure("freeze_p99_ms"), 0);
  });
}

TEST(RadioBlackout, is_learned_even_if_a_resend_almost_bridges_it) {
  for (const double blackout_ms : {15, 20, 25}) {
    Scenario scenario = create_street(1, 50);
    scenario.warmup_s = 20;
    scenario.link = {.blackout_ms = blackout_ms, .blackout_period_s = 2.007};
    add_players(scenario, 8, 0, 0);
    check_each_seed(scenario, [&] {
      EXPECT_LE(run_scenario(scenario, get_creatures_game()).get_figure("missed_refreshes_percent"), 0.05)
          << blackout_ms;
    });
  }
}

TEST(RadioBlackout, is_bridged_by_the_extra_lead) {
  Scenario scenario = create_riders(30);
  scenario.link.handover_blackout_ms = 40;
  EXPECT_GT(run_scenario(scenario).get_figure("freeze_p99_ms"), 0);

  scenario.client.handover_extra_lead = 40ms;
  const Evaluation evaluation = run_scenario(scenario);
  expect_handovers_without_freeze(evaluation, 30);
  EXPECT_EQ(evaluation.get_figure("missed_refreshes_percent"), 0);
}

struct Path {
  double delay_ms = 0;
  double backhaul_ms = 0;
};

LinkEvent create_delay_event(double start_s, double end_s, std::size_t site_index, double delay_ms) {
  return {start_s, end_s, std::nullopt, std::vector{site_index}, {{&LinkParameters::base_delay_ms, delay_ms}}};
}

TEST(PathDelay, every_pair_of_paths_hands_over_without_a_freeze) {
  const std::vector<Path> paths{{1, 1}, {1, 30}, {15, 15}, {40, 1}, {40, 30}};
  for (const Path& source : paths) {
    for (const Path& destination : paths) {
      SCOPED_TRACE(fmt::format("delay_ms={} to {}, backhaul_ms={} to {}", source.delay_ms, destination.delay_ms,
                               source.backhaul_ms, destination.backhaul_ms));
      Scenario scenario = create_riders(8);
      scenario.link_events = {create_delay_event(0, 10, 0, source.delay_ms),
                              create_delay_event(0, 10, 1, destination.delay_ms)};
      scenario.sites[0].backhaul_ms = source.backhaul_ms;
      scenario.sites[1].backhaul_ms = destination.backhaul_ms;
      const Evaluation evaluation = run_scenario(scenario);
      expect_handovers_without_freeze(evaluation, 8);
      // A path that is longer than the reference link gets its slack from state lag.
      if (std::max(source.delay_ms, destination.delay_ms) <= LinkParameters{}.base_delay_ms) {
        EXPECT_LE(evaluation.get_figure("predicted_frames_percent"), 0.5);
      }
      // A tap crosses the radio and the backhaul twice, and in an overlap waits for the slower site.
      const double path_ms =
          2 * std::max(source.delay_ms + source.backhaul_ms, destination.delay_ms + destination.backhaul_ms);
      EXPECT_LE(evaluation.get_figure("tap_latency_p99_ms"), std::max(150.0, path_ms + 110));
      EXPECT_EQ(evaluation.get_figure("missed_refresh_count"), 0);
      EXPECT_LE(evaluation.get_figure("view_error_p99_deg"), 4);
    }
  }
}

TEST(PathDelay, handover_after_a_change_has_no_freeze) {
  for (const auto& [old_delay_ms, new_delay_ms] : {std::pair{1, 40}, {40, 1}, {3, 15}, {15, 3}}) {
    SCOPED_TRACE(fmt::format("delay_ms={} to {}", old_delay_ms, new_delay_ms));
    Scenario scenario = create_riders(20);
    scenario.link.base_delay_ms = old_delay_ms;
    // The first freeze window starts at 3 s. The step itself exceeds the slack of a clean link.
    scenario.link_events = {
        {.start_s = 2.5, .end_s = 10, .overrides = {{&LinkParameters::base_delay_ms, new_delay_ms}}}};
    expect_handovers_without_freeze(run_scenario(scenario), 20);
  }
}

TEST(PathDelay, change_just_before_a_request_causes_no_freeze_after_it) {
  for (const auto& [old_delay_ms, new_delay_ms] : {std::pair{1, 40}, {40, 1}, {3, 15}, {15, 3}}) {
    SCOPED_TRACE(fmt::format("delay_ms={} to {}", old_delay_ms, new_delay_ms));
    Scenario scenario = create_riders(20);
    scenario.link.base_delay_ms = old_delay_ms;
    scenario.link_events = {{.start_s = 3, .end_s = 10, .overrides = {{&LinkParameters::base_delay_ms, new_delay_ms}}}};
    FrameLog log;
    SimulatedCluster cluster(scenario, get_tiny_game(), {.state_check_interval = 10, .history = &log});
    cluster.run_to_end();
    const Evaluation evaluation = cluster.evaluate_run();
    EXPECT_THAT(evaluation.violations.get_violated_promises(), testing::IsSubsetOf({Promise::freeze}));
    // The freeze is at most the round trip's step less the slack that the edge's poll leaves, in whole refreshes.
    const Duration excess_delay = 2 * (new_delay_ms - old_delay_ms) * 1ms - (base_slack - default_edge_poll_interval);
    const double missed_count_max = std::max(0.0, std::ceil(to_seconds(excess_delay) * ticks_per_second));
    EXPECT_LE(evaluation.get_figure("freeze_max_ms"), std::ceil(missed_count_max * 1000 / ticks_per_second));
    EXPECT_EQ(evaluation.get_figure("handover_count"), 20);
    EXPECT_EQ(evaluation.get_figure("handover_cancelled_count"), 0);
    EXPECT_EQ(evaluation.get_figure("ungated_switch_count"), 0);
    for (std::size_t index = 0; index < scenario.players.size(); ++index) {
      const std::int64_t request_us = cluster.get_attempts(scenario.players[index].id).front().start_us;
      EXPECT_LT(get_longest_gap(log.get_frames(index), request_us), tick_period + 1ms);
    }
  }
}

TEST(PathDelay, step_inside_a_handover_freezes_no_longer_than_the_step_less_the_slack) {
  // A clean link has 25 ms of slack, and a long path has at least 60 ms near a handover. Both directions lengthen.
  for (const auto& [old_delay_ms, new_delay_ms, slack_ms] :
       {std::tuple{3, 10, 25}, {3, 30, 25}, {1, 40, 25}, {10, 35, 60}}) {
    SCOPED_TRACE(fmt::format("delay_ms={} to {}", old_delay_ms, new_delay_ms));
    Scenario scenario = create_riders(20);
    scenario.link.base_delay_ms = old_delay_ms;
    scenario.link_events = {
        {.start_s = 4.5, .end_s = 10, .overrides = {{&LinkParameters::base_delay_ms, new_delay_ms}}}};
    const Evaluation evaluation = run_scenario(scenario);
    const double refresh_ms = 1000.0 / ticks_per_second;
    const double excess_ms = std::max(2 * (new_delay_ms - old_delay_ms) - slack_ms, 0);
    EXPECT_LE(evaluation.get_figure("freeze_max_ms"), std::ceil(excess_ms / refresh_ms) * refresh_ms + 0.01);
    EXPECT_EQ(evaluation.get_figure("handover_count"), 20);
    EXPECT_EQ(evaluation.get_figure("ungated_switch_count"), 0);
  }
}

TEST(PathDelay, recurring_delay_that_builds_up_gradually_misses_no_refresh) {
  Scenario scenario = create_riders(16, 2);
  scenario.warmup_s = 6;
  // Every 2 s, another flow's queue grows by 2 ms per 10 ms, up to 60 ms.
  for (int index = 0; index < 10 * 30; ++index) {
    const auto [period_index, step_index] = std::div(index, 30);
    const double start_s = 1 + 2 * period_index + 0.01 * step_index;
    scenario.link_events.push_back({.start_s = start_s,
                                    .end_s = start_s + 0.01,
                                    .overrides = {{&LinkParameters::base_delay_ms, 5 + 2 * step_index}},
                                    .direction = LinkDirection::downlink});
  }
  const Evaluation evaluation = run_scenario(scenario, get_creatures_game());
  expect_handovers_without_freeze(evaluation, 16);
  EXPECT_LE(evaluation.get_figure("missed_refreshes_percent"), 0.05);
  EXPECT_LE(evaluation.get_figure("tap_latency_p99_ms"), 200);
}

TEST(PathDelay, backhaul_change_around_a_handover_causes_no_freeze) {
  for (const auto& [old_backhaul, new_backhaul] : {std::pair{1ms, 30ms}, {30ms, 1ms}}) {
    for (const Duration change_time : {2s, 4s}) {
      SCOPED_TRACE(fmt::format("new_backhaul_ms={} change_time_s={}", new_backhaul / 1ms, change_time / 1s));
      Scenario scenario = create_riders(20, 2);
      for (ScenarioSite& site : scenario.sites) {
        site.backhaul_ms = static_cast<double>(old_backhaul / 1ms);
      }
      SimulatedCluster cluster(scenario, get_tiny_game(), {.state_check_interval = 10});
      cluster.advance_time(change_time);
      for (const auto& site : cluster.get_sites()) {
        for (FeedLink& link : site->get_feed_links()) {
          link.set_delay(new_backhaul);
        }
      }
      cluster.run_to_end();
      const Evaluation evaluation = cluster.evaluate_run();
      EXPECT_TRUE(have_promises_held(evaluation));
      EXPECT_EQ(evaluation.get_figure("freeze_max_ms"), 0);
      EXPECT_EQ(evaluation.get_figure("handover_count"), 40);
      EXPECT_EQ(evaluation.get_figure("ungated_switch_count"), 0);
    }
  }
}

TEST(PathDelay, shorter_path_during_a_handover_causes_no_freeze) {
  Scenario scenario = create_riders(20);
  scenario.link_events = {{.start_s = 0, .end_s = 5, .overrides = {{&LinkParameters::base_delay_ms, 40}}}};
  expect_handovers_without_freeze(run_scenario(scenario), 20);
}

TEST(PathMtu, no_datagram_exceeds_1200_bytes) {
  Scenario scenario = create_riders(20);
  // An MTU of 1,280 bytes, less the IPv6 and UDP headers.
  scenario.link.payload_bytes_max = 1232;
  scenario.codec_name = "lz4";
  SimulatedCluster cluster(scenario, get_creatures_game());
  std::size_t size_max = 0;
  cluster.set_datagram_filter([&](const RadioDatagram& datagram) {
    size_max = std::max(size_max, datagram.data.size());
    return true;
  });
  cluster.run_to_end();
  expect_handovers_without_freeze(cluster.evaluate_run(), 20);
  EXPECT_GT(size_max, 1100);
  EXPECT_LE(size_max, 1200);
}

TEST(PathMtu, twin_whose_frames_do_not_fit_is_cancelled) {
  Scenario scenario = create_riders(1);
  scenario.link_events = {
      {0, 10, std::nullopt, std::vector<std::size_t>{1}, {{&LinkParameters::payload_bytes_max, 500}}}};
  SimulatedCluster cluster(scenario, get_creatures_game());
  ASSERT_TRUE(cluster.run_until([&] { return !cluster.get_attempts("p1").empty(); }, 9s));
  EXPECT_EQ(cluster.get_attempts("p1").front().reason, "twin_silent");
  EXPECT_TRUE(cluster.run_until([&] { return count_instances(cluster) == 1; }, 200ms));
  cluster.run_to_end();
  EXPECT_EQ(cluster.get_player_counters().missed_refresh_count, 0);
  EXPECT_TRUE(have_promises_held(cluster.evaluate_run()));
}

/// Returns the scenario with a downlink that has room for stream_count streams with one parity shard per frame.
Scenario limit_bandwidth(Scenario scenario, double stream_count) {
  Scenario parity_scenario = scenario;
  parity_scenario.client.is_retransmission_enabled = false;
  SimulatedCluster cluster(parity_scenario, get_creatures_game());
  cluster.advance_time(2s);
  double bit_count = 0;
  cluster.set_datagram_filter([&](const RadioDatagram& datagram) {
    bit_count +=
        datagram.direction == LinkDirection::downlink ? 8.0 * static_cast<double>(datagram.data.size() + 28) : 0;
    return true;
  });
  cluster.advance_time(1s);
  scenario.link.bandwidth_kbit_per_s = stream_count * bit_count / 1000 / static_cast<double>(scenario.players.size());
  return scenario;
}

TEST(SharedBandwidth, two_streams_at_70_percent_lose_no_frame) {
  const Evaluation evaluation = run_scenario(limit_bandwidth(create_riders(10), 2 / 0.7), get_creatures_game());
  expect_handovers_without_freeze(evaluation, 10);
  EXPECT_EQ(evaluation.get_figure("missed_refreshes_percent"), 0);
}

TEST(SharedBandwidth, twin_is_throttled_or_postponed_without_room_for_two_streams) {
  for (const double stream_count : {1.0, 1.3, 1.6}) {
    SCOPED_TRACE(stream_count);
    const Evaluation evaluation = run_scenario(limit_bandwidth(create_riders(10), stream_count), get_creatures_game());
    EXPECT_TRUE(have_promises_held(evaluation));
    // At 1.0, every frame above the mean size overloads the link by itself.
    if (stream_count > 1) {
      EXPECT_EQ(evaluation.get_figure("missed_refreshes_percent"), 0);
    }
    if (stream_count > 1.5) {
      expect_handovers_without_freeze(evaluation, 10);
    }
  }
}

TEST(SharedBandwidth, loss_recovery_does_not_prolong_congestion) {
  Scenario scenario = create_riders(1);
  scenario.players.front().waypoints.back().position = {};
  const double kbit_per_s = limit_bandwidth(scenario, 1).link.bandwidth_kbit_per_s;
  scenario.link.bandwidth_kbit_per_s = 1.2 * kbit_per_s;
  scenario.link_events = {
      {.start_s = 3, .end_s = 4, .overrides = {{&LinkParameters::bandwidth_kbit_per_s, 0.3 * kbit_per_s}}}};
  // Rate control reacts before the deeper queue overflows.
  for (const int queue_packets : {32, 8}) {
    SCOPED_TRACE(queue_packets);
    scenario.link.queue_packets = queue_packets;
    FrameLog log;
    SimulatedCluster cluster(scenario, get_creatures_game(), {.history = &log});
    cluster.run_to_end();
    if (queue_packets == 8) {
      EXPECT_GT(cluster.get_player("p1").get_status().lost_datagram_count, 0);
    }
    EXPECT_EQ(cluster.get_site("s1").get_statistics().retransmitted_frame_count, 0);
    EXPECT_LT(get_longest_gap(log.get_frames(), 5'000'000), tick_period + 1ms);
    EXPECT_TRUE(have_promises_held(cluster.evaluate_run()));
  }
}

}  // namespace
}  // namespace twinrender
