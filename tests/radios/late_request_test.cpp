// Delays of the uplink and of the feed, which must leave the playout delay to the downlink.
#include "radio_fixture.h"

namespace twinrender {
namespace {

constexpr std::size_t rider_count = 16;

/// Returns a ride on a long path, so that its handovers, at about 5 s, have the whole playout delay.
Scenario create_long_ride() {
  Scenario scenario = create_riders(rider_count);
  scenario.link.base_delay_ms = 6;
  scenario.link.loss_percent = 0;
  return scenario;
}

/// Adds a queue that grows to peak_ms and drains again, both by 1 ms per millisecond.
void add_delay_spike(Scenario& scenario, double start_s, int peak_ms, std::optional<LinkDirection> direction,
                     std::optional<std::vector<std::size_t>> site_indexes = std::nullopt) {
  for (int delay_ms = 5; delay_ms <= peak_ms; delay_ms += 5) {
    scenario.link_events.push_back(
        {.start_s = start_s + delay_ms / 1000.0,
         .end_s = start_s + (3 * peak_ms - delay_ms) / 1000.0,
         .site_indexes = site_indexes,
         .overrides = {{&LinkParameters::base_delay_ms, scenario.link.base_delay_ms + delay_ms}},
         .direction = direction});
  }
}

TEST(LateRequests, leave_the_playout_delay_to_the_downlink) {
  Scenario scenario = create_long_ride();
  add_delay_spike(scenario, 4.9, 70, std::nullopt);
  expect_handovers_without_freeze(run_scenario(scenario), rider_count);
}

TEST(LateRequests, for_longer_than_the_round_trip_estimate_lasts_cost_no_refresh) {
  Scenario scenario = create_street(1, 30);
  scenario.warmup_s = 2;
  scenario.link.loss_percent = 0;
  add_players(scenario, 16, 0, 0);
  for (const double start_s : {3.0, 15.1, 27.2}) {
    add_delay_spike(scenario, start_s, 200, LinkDirection::uplink);
  }
  EXPECT_EQ(run_scenario(scenario).get_figure("missed_refresh_count"), 0);
}

TEST(LateRequests, an_uplink_outage_of_450_ms_costs_no_refresh) {
  Scenario scenario = create_street(1, 6);
  scenario.warmup_s = 2;
  scenario.link.loss_percent = 0;
  add_players(scenario, 4, 0, 0);
  scenario.link_events.push_back({.start_s = 3,
                                  .end_s = 3.45,
                                  .overrides = {{&LinkParameters::loss_percent, 100}},
                                  .direction = LinkDirection::uplink});
  FrameLog log;
  run_scenario(scenario, get_tiny_game(), {.history = &log});
  for (std::size_t index = 0; index < scenario.players.size(); ++index) {
    EXPECT_LT(get_longest_gap(log.get_frames(index), 2'000'000), tick_period + 1ms);
  }
}

TEST(LateRequests, the_first_few_riders_teach_the_others_a_short_blackout) {
  Scenario scenario = create_street(4, 40);
  scenario.link.handover_blackout_ms = 30;
  for (int index = 0; index < 16; ++index) {
    add_player(scenario, 60 + index, 800 + index);
  }
  const Evaluation evaluation = run_scenario(scenario);
  EXPECT_EQ(evaluation.get_figure("handover_count"), 48);
  EXPECT_LE(evaluation.get_figure("frozen_handover_count"), 8);
}

TEST(LateRequests, at_one_edge_of_an_overlap_delay_the_switch_by_less_than_they_last) {
  const double undisturbed_ms = run_scenario(create_long_ride()).get_figure("overlap_p50_ms").value();
  for (const std::size_t site_index : {0, 1}) {
    SCOPED_TRACE(site_index);
    Scenario scenario = create_long_ride();
    for (double start_s = 3; start_s < 8; start_s += 0.5) {
      add_delay_spike(scenario, start_s, 50, LinkDirection::uplink, std::vector{site_index});
    }
    const Evaluation evaluation = run_scenario(scenario);
    expect_handovers_without_freeze(evaluation, rider_count);
    EXPECT_LE(evaluation.get_figure("overlap_p50_ms"), undisturbed_ms + 150);
  }
}

// Only the frame of an input may wait for the feed, and each player has two position inputs per second.
TEST(LateFeed, leaves_the_playout_delay_to_the_downlink_of_most_players) {
  Scenario scenario = create_long_ride();
  for (ScenarioPlayer& player : scenario.players) {
    player.taps.clear();
  }
  add_delay_spike(scenario, 4.95, 70, LinkDirection::downlink);
  SimulatedCluster cluster(scenario, get_tiny_game());
  for (const auto& [time, delay] : {std::pair{4900ms, 50ms}, {5100ms, 0ms}}) {
    cluster.schedule_at(time, [&, delay] {
      for (std::size_t index = 0; index < scenario.sites.size(); ++index) {
        for (FeedLink& link : cluster.get_sites()[index]->get_feed_links()) {
          link.set_delay(from_seconds(scenario.sites[index].backhaul_ms / 1000) + delay);
        }
      }
    });
  }
  cluster.run_to_end();
  const Evaluation evaluation = cluster.evaluate_run();
  EXPECT_EQ(evaluation.get_figure("handover_count"), rider_count);
  EXPECT_LE(evaluation.get_figure("frozen_handover_count"), rider_count / 4);
}

}  // namespace
}  // namespace twinrender
