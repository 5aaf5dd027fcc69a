// Clients, edges and the log together, in virtual time.
#include "support/simulated_street.h"

namespace twinrender {
namespace {

constexpr double warmup_s = 20;
constexpr double duration_s = 35;

/// Two riders per second pass event_east_m at 14 m/s, from 3 s on. Each joins at most 8 s before and leaves 4 s after.
Scenario create_procession(double event_east_m) {
  constexpr double speed_m_per_s = 14;
  Scenario scenario = create_street(3, duration_s);
  scenario.warmup_s = warmup_s;
  for (int index = 0; index < 60; ++index) {
    const double event_s = 3 + 0.507 * index;
    std::vector<Waypoint>& waypoints = add_player(scenario, 0, 0).waypoints;
    waypoints.clear();
    for (const double time_s : {std::max(event_s - 8, 0.0), std::min(event_s + 4, duration_s)}) {
      waypoints.push_back({time_s, {event_east_m + speed_m_per_s * (time_s - event_s), 0}});
    }
  }
  return scenario;
}

void expect_first_blackouts_bridged(SimulatedCluster& cluster) {
  cluster.run_to_end();
  const Evaluation evaluation = cluster.evaluate_run();
  EXPECT_GE(evaluation.get_figure("blackout_count"), 25);
  EXPECT_EQ(evaluation.get_figure("blackouts_bridged_percent"), 100);
}

bool has_learned_stalls(const SimulatedCluster& cluster) {
  return std::ranges::any_of(cluster.get_sites(), [](const auto& site) {
    return site->is_running() && (site->get_node().get_stalls().get_stalls() != SiteStalls{} ||
                                  !site->get_node().get_stalls().get_hotspots().empty());
  });
}

TEST(CityLearning, bridges_each_players_first_blackout_at_a_boundary) {
  Scenario scenario = create_procession(street_site_spacing_m / 2);
  scenario.link.handover_blackout_ms = 60;
  SimulatedCluster cluster(scenario, get_tiny_game());
  expect_first_blackouts_bridged(cluster);
  // No player has been at s3.
  EXPECT_GE(cluster.get_site("s3").get_node().get_stalls().get_stalls().boundary_gaps.get_gap(), 60ms);
}

TEST(CityLearning, a_new_city_learns_from_its_first_three_episodes) {
  Scenario scenario = create_procession(street_site_spacing_m / 2);
  scenario.link.handover_blackout_ms = 60;
  SimulatedCluster cluster(scenario, get_tiny_game());
  const StallAggregator& stalls = cluster.get_site("s3").get_node().get_stalls();
  ASSERT_TRUE(cluster.run_until([&] { return !stalls.get_stalls().boundary_gaps.is_empty(); }, 20s));
  // The third episode starts at 9 s. The edge's report and the log's answer take up to 1 s each.
  EXPECT_LE(to_seconds(cluster.get_time()), 11.5);
}

TEST(CityLearning, handovers_are_protected_before_the_boundaries_are_learned) {
  Scenario scenario = create_street(2, 12);
  scenario.link.handover_blackout_ms = 40;
  // Two pedestrians cross at 1 s, and then the riders from 5 s on.
  add_players(scenario, 2, 149, 161);
  for (int index = 0; index < 20; ++index) {
    add_player(scenario, -3.0 * index, 360 - 3.0 * index);
  }
  SimulatedCluster cluster(scenario, get_tiny_game());
  cluster.run_to_end();
  const Evaluation evaluation = cluster.evaluate_run();
  EXPECT_GE(evaluation.get_figure("handover_count"), 20);
  EXPECT_EQ(evaluation.get_figure("frozen_handover_count"), 0);
}

TEST(CityLearning, bridges_a_blackout_zone_for_players_from_another_site) {
  Scenario scenario = create_procession(street_site_spacing_m / 2 + 70);
  scenario.blackout_zones = {{.center = {street_site_spacing_m / 2 + 120, 0}, .radius_m = 50, .blackout_ms = 60}};
  SimulatedCluster cluster(scenario, get_tiny_game());
  expect_first_blackouts_bridged(cluster);
  for (const auto& site : cluster.get_sites()) {
    EXPECT_EQ(site->get_node().get_stalls().get_stalls(), SiteStalls{});
    EXPECT_EQ(site->get_node().get_stalls().get_hotspots().empty(), site->get_site().id != "s2");
  }
}

TEST(CityLearning, broken_radios_at_a_boundary_do_not_lengthen_its_gaps) {
  const auto learn_boundary_gap = [](double stall_ms) {
    Scenario scenario = create_procession(street_site_spacing_m / 2);
    scenario.link.handover_blackout_ms = 40;
    add_players(scenario, 2, street_site_spacing_m / 2 - 1, street_site_spacing_m / 2 - 1);
    scenario.link_events = {{.end_s = duration_s,
                             .player_indexes = std::vector<std::size_t>{20, 30, 40, 50, 60, 61},
                             .overrides = {{&LinkParameters::stall_ms, stall_ms}}}};
    SimulatedCluster cluster(scenario, get_tiny_game());
    cluster.run_to_end();
    return cluster.get_site("s3").get_node().get_stalls().get_stalls().boundary_gaps.get_gap();
  };
  const Duration expected_gap = learn_boundary_gap(0);
  EXPECT_GE(expected_gap, 40ms);
  EXPECT_LE(learn_boundary_gap(110), expected_gap + tick_period);
}

TEST(CityLearning, first_player_of_a_pausing_edge_misses_no_refresh) {
  Scenario scenario = create_street(2, duration_s);
  scenario.warmup_s = warmup_s;
  scenario.node_stalls = {
      {.target = FaultTarget::edge_site, .target_index = 1, .end_s = duration_s, .period_s = 1, .duration_s = 0.06}};
  add_player(scenario, -100, 250);
  SimulatedCluster cluster(scenario, get_tiny_game());
  cluster.run_to_end();
  EXPECT_EQ(cluster.get_site("s1").get_node().get_stalls().get_pause_length(), 0ms);
  const Evaluation evaluation = cluster.evaluate_run();
  EXPECT_EQ(evaluation.get_figure("handover_count"), 1);
  EXPECT_EQ(evaluation.get_figure("missed_refresh_count"), 0);
}

TEST(CityLearning, one_off_events_and_one_bad_radio_teach_nothing) {
  Scenario scenario = create_procession(street_site_spacing_m / 2);
  scenario.link.loss_percent = 0.1;
  add_player(scenario, street_site_spacing_m / 2, street_site_spacing_m / 2);
  scenario.link_events = {{.end_s = duration_s,
                           .player_indexes = std::vector{scenario.players.size() - 1},
                           .overrides = {{&LinkParameters::stall_ms, 80}}},
                          {.start_s = 8, .end_s = 8.1, .is_stall = true}};
  SimulatedCluster cluster(scenario, get_tiny_game());
  cluster.schedule_at(15s, [&] { cluster.find_leader()->crash(); });
  cluster.schedule_at(22s, [&] { cluster.get_site("s2").crash(); });
  EXPECT_FALSE(cluster.run_until([&] { return has_learned_stalls(cluster); }, from_seconds(duration_s)));
}

}  // namespace
}  // namespace twinrender
