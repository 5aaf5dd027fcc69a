// Hosts and paths whose stalls are each shorter than the playout delay of a clean link.
#include <numeric>

#include "protocol/seeded_random.h"
#include "radio_fixture.h"
#include "support/known_issue.h"

namespace twinrender {
namespace {

constexpr std::size_t rider_count = 40;

/// The riders hand over from s1 to s2 at about 5 s. The sites of site_indexes are slow from start_s to end_s.
Scenario create_slowed_ride(std::vector<std::size_t> site_indexes, double start_s, double end_s) {
  Scenario scenario = create_riders(rider_count);
  for (ScenarioSite& site : scenario.sites) {
    site.render_extra_cost = 20;
  }
  scenario.host_slowdowns = {
      {.site_indexes = std::move(site_indexes), .start_s = start_s, .end_s = end_s, .stolen_percent = 70}};
  return scenario;
}

void expect_no_missed_refresh(const Evaluation& evaluation) {
  expect_handovers_without_freeze(evaluation, rider_count);
  EXPECT_EQ(evaluation.get_figure("missed_refresh_count"), 0);
  EXPECT_LE(evaluation.get_figure("tap_latency_p99_ms"), 150);
}

TEST(SlowedHost, costs_no_refresh_when_it_starts_during_handovers) {
  for (const double start_s : {3.0, 4.5, 5.0, 5.5}) {
    SCOPED_TRACE(start_s);
    expect_no_missed_refresh(run_scenario(create_slowed_ride({0, 1}, start_s, 10)));
  }
}

TEST(SlowedHost, costs_no_refresh_in_a_handover_onto_it) {
  expect_no_missed_refresh(run_scenario(create_slowed_ride({1}, 1, 10)));
}

TEST(SlowedHost, that_is_nearly_saturated_keeps_the_guard_while_all_players_add_playout_delay) {
  Scenario scenario = create_street(1, 6);
  scenario.warmup_s = 2;
  scenario.sites[0].render_extra_cost = 90;
  add_players(scenario, 55, 100, 100);
  scenario.host_slowdowns = {{.site_indexes = {0}, .start_s = 3, .end_s = 6, .stolen_percent = 56}};
  for (scenario.seed = 1; scenario.seed <= 4; ++scenario.seed) {
    EXPECT_LE(run_scenario(scenario).get_figure("missed_refreshes_percent"), 0.05) << "seed=" << scenario.seed;
  }
}

TEST(SlowedHost, costs_no_latency_after_it_has_recovered) {
  Scenario scenario = create_riders(rider_count, 2);
  scenario.host_slowdowns = {{.site_indexes = {0, 1, 2}, .start_s = 1, .end_s = 3, .stolen_percent = 70}};
  scenario.warmup_s = 14;
  const Evaluation evaluation = run_scenario(scenario);
  EXPECT_EQ(evaluation.get_figure("predicted_frames_percent"), 0);
  EXPECT_LE(evaluation.get_figure("pose_age_p99_ms"), 36);
}

TEST(SlowedHost, stalls_that_the_least_playout_delay_covers_keep_the_reference_guards) {
  Scenario scenario = create_riders(16, 2);
  for (std::size_t index = 0; index < scenario.sites.size(); ++index) {
    scenario.node_stalls.push_back({FaultTarget::edge_site, index, 0.5, scenario.duration_s, 0.3, 0.01});
  }
  const Evaluation evaluation = run_scenario(scenario);
  EXPECT_LE(evaluation.get_figure("tap_latency_p99_ms"), 120);
  EXPECT_LE(evaluation.get_figure("predicted_frames_percent"), 0.5);
  EXPECT_EQ(evaluation.get_figure("missed_refresh_count"), 0);
}

/// Returns the refreshes that are missed from 3 s on. From 1 s on, the path of the first stalled_count of 20 players
/// holds its datagrams for 8 to 26 ms at a time.
double count_misses_with_short_stalls(std::size_t stalled_count) {
  Scenario scenario = create_street(1, 8);
  scenario.warmup_s = 3;
  add_players(scenario, 20, 140, 140);
  std::vector<std::size_t> player_indexes(stalled_count);
  std::iota(player_indexes.begin(), player_indexes.end(), 0);
  SeededRandom random(1);
  for (double start_s = 1; start_s < scenario.duration_s; start_s += random.draw_uniform(0.03, 0.12)) {
    scenario.link_events.push_back({.start_s = start_s,
                                    .end_s = start_s + random.draw_uniform(0.008, 0.026),
                                    .player_indexes = player_indexes,
                                    .is_stall = true});
  }
  return run_scenario(scenario).get_figure("missed_refresh_count").value();
}

TEST(ShortStalls, known_issue_of_a_shared_path_cost_no_refresh) {
  EXPECT_KNOWN_FAILURE(EXPECT_EQ(count_misses_with_short_stalls(20), 0));
}

TEST(ShortStalls, known_issue_of_a_few_radios_cost_no_refresh) {
  EXPECT_KNOWN_FAILURE(EXPECT_EQ(count_misses_with_short_stalls(5), 0));
}

}  // namespace
}  // namespace twinrender
