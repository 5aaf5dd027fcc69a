// Hosts and paths whose stalls are each shorter than the playout delay of a clean link.
#include "radio_fixture.h"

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

}  // namespace
}  // namespace twinrender
