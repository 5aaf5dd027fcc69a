#include "overload_support.h"
#include "scenario/generator/generator.h"

namespace twinrender {
namespace {

constexpr std::size_t resident_count = 51;
/// With the tiny game's 20 µs per frame, resident_count sessions then take 85% of a worker.
constexpr std::uint32_t extra_cost = 258;
constexpr double session_utilization = (20 + extra_cost) * 1e-6 * ticks_per_second;

/// 15 players arrive at 6 s and 63 at 16.5 s. Residents leave at 12 s and at 24 s.
Scenario create_burst(bool is_cpu_limited) {
  return generate_scenario({.preset = Preset::arrival_burst,
                            .player_count = 129,
                            .duration_s = 30,
                            .is_cpu_limited = is_cpu_limited,
                            .render_extra_cost = extra_cost});
}

void advance_to(SimulatedCluster& cluster, Duration time) {
  cluster.advance_time(time - cluster.get_time());
}

/// Checks that s1 serves at least 95% of full_count after each burst, and again 5 s after residents have left.
void check_burst_is_absorbed(SimulatedCluster& cluster, double full_count) {
  advance_to(cluster, 5s);
  EXPECT_EQ(count_served_players(cluster, "s1"), resident_count);
  for (const Duration time : {11s, 23s, 29s}) {
    advance_to(cluster, time);
    EXPECT_GE(count_served_players(cluster, "s1"), 0.95 * full_count) << "at " << time / 1s << " s";
  }
  cluster.run_to_end();
  const Evaluation evaluation = cluster.evaluate_run();
  EXPECT_TRUE(have_promises_held(evaluation));
  EXPECT_GT(count_attempts(cluster, "no_capacity"), 0);
  EXPECT_LE(record_figure(evaluation, "missed_refreshes_percent"), 0.05);
  EXPECT_LE(record_figure(evaluation, "site_utilization_max"), 0.95);
  EXPECT_GE(record_figure(evaluation, "handover_completed_percent"), 99);
}

TEST(ArrivalBurst, degrades_residents_without_admission) {
  Scenario scenario = create_burst(true);
  scenario.is_admission_enabled = false;
  SimulatedCluster cluster(scenario, get_tiny_game());
  cluster.advance_time(11s);
  const Evaluation evaluation = cluster.evaluate_run();
  EXPECT_GT(record_figure(evaluation, "missed_refreshes_percent"), 1);
  EXPECT_GT(record_figure(evaluation, "site_utilization_max"), 0.99);
}

TEST(ArrivalBurst, is_limited_by_measured_cost) {
  SimulatedCluster cluster(create_burst(true), get_tiny_game());
  check_burst_is_absorbed(cluster, EdgeSettings{}.utilization_max / session_utilization);
}

TEST(ArrivalBurst, is_limited_by_max_sessions) {
  SimulatedCluster cluster(create_burst(false), get_tiny_game());
  check_burst_is_absorbed(cluster, cluster.get_scenario().sites[0].max_sessions);
}

/// Returns two sites that joins fill with 24 players each.
Scenario create_small_sites() {
  Scenario scenario = create_street(2, 16);
  scenario.sites[0].max_sessions = scenario.sites[1].max_sessions = 25;
  return scenario;
}

TEST(FullSites, exchange_players) {
  Scenario scenario = create_small_sites();
  add_players(scenario, 18, 0, 0);
  add_players(scenario, 18, 300, 300);
  add_players(scenario, 6, 100, 340);
  add_players(scenario, 6, 200, -40);
  SimulatedCluster cluster(scenario, get_tiny_game());
  cluster.advance_time(15s);
  for (int number = 37; number <= 48; ++number) {
    EXPECT_EQ(cluster.get_player(fmt::format("p{}", number)).get_status().serving_site_id, number <= 42 ? "s2" : "s1");
  }
  EXPECT_TRUE(have_promises_held(cluster.evaluate_run()));
}

TEST(FullSites, exchange_players_after_a_drain_has_filled_both) {
  Scenario scenario = create_street(3, 30);
  scenario.sites[0].max_sessions = 50;
  scenario.sites[1].max_sessions = 100;
  add_players(scenario, 3, 40, 340);
  add_players(scenario, 3, 260, -40);
  add_players(scenario, 45, 0, 0);
  add_players(scenario, 93, 300, 300);
  // The players of s3 are equally far from s1 and s2, so they stay where the drain takes them.
  scenario.sites[2].position = Projection({-37.8, 145}).unproject({150, 400});
  for (int index = 0; index < 3; ++index) {
    add_player(scenario, 0, 0).waypoints = {{0, {150, 400}}, {scenario.duration_s, {150, 400}}};
  }
  SimulatedCluster cluster(scenario, get_tiny_game());
  cluster.advance_time(4s);
  cluster.get_site("s3").get_node().start_drain(100);
  cluster.advance_time(5s);
  ASSERT_EQ(count_served_players(cluster, "s1"), 49);
  ASSERT_EQ(count_served_players(cluster, "s2"), 98);
  cluster.advance_time(20s);
  for (int number = 1; number <= 6; ++number) {
    EXPECT_EQ(cluster.get_player(fmt::format("p{}", number)).get_status().serving_site_id, number <= 3 ? "s2" : "s1");
  }
  EXPECT_TRUE(have_promises_held(cluster.evaluate_run()));
}

TEST(FullSites, cost_a_waiting_player_no_refresh_even_if_slow) {
  Scenario scenario = create_street(2, 16);
  scenario.sites[1].max_sessions = 2;
  scenario.sites[1].backhaul_ms = 50;
  add_player(scenario, 80, 340);
  add_player(scenario, 300, 300);
  SimulatedCluster cluster(scenario, get_tiny_game());
  cluster.advance_time(3s);
  const std::uint64_t missed_count = cluster.get_player_counters().missed_refresh_count;
  cluster.advance_time(8s);
  EXPECT_EQ(cluster.get_player("p1").get_status().serving_site_id, "s1");
  EXPECT_EQ(cluster.get_player_counters().missed_refresh_count, missed_count);
  cluster.get_player("p2").leave();
  EXPECT_TRUE(cluster.run_until_served_by("p1", "s2", 4s));
}

TEST(FullSites, admit_a_recovery_ahead_of_waiting_handovers) {
  Scenario scenario = create_street(3, 12);
  scenario.sites[1].max_sessions = 25;
  add_player(scenario, 600, 600);
  add_players(scenario, 24, 300, 300);
  add_players(scenario, 8, 80, 320);
  SimulatedCluster cluster(scenario, get_tiny_game());
  cluster.advance_time(8s);
  ASSERT_GE(count_attempts(cluster, "no_capacity"), 8);
  cluster.get_site("s3").crash();
  EXPECT_TRUE(cluster.run_until_served_by("p1", "s2", 500ms));
  EXPECT_EQ(count_served_players(cluster, "s1"), 8);
}

TEST(FullSites, keep_their_headroom_while_another_site_can_take_a_join) {
  Scenario scenario = create_small_sites();
  add_players(scenario, 30, 0, 0);
  SimulatedCluster cluster(scenario, get_tiny_game());
  cluster.advance_time(2s);
  EXPECT_EQ(count_served_players(cluster, "s1"), 24);
  EXPECT_EQ(count_served_players(cluster, "s2"), 6);
}

TEST(FullSites, give_their_last_sessions_to_joins_and_still_recover_what_fits) {
  Scenario scenario = create_street(5, 8);
  for (ScenarioSite& site : scenario.sites) {
    site.max_sessions = 2;
  }
  for (const double east_m : {0, 300, 600, 900}) {
    add_players(scenario, 2, east_m, east_m);
  }
  SimulatedCluster cluster(scenario, get_tiny_game());
  cluster.advance_time(4s);
  cluster.get_site("s2").crash();
  cluster.run_to_end();
  const Evaluation evaluation = cluster.evaluate_run();
  EXPECT_TRUE(have_promises_held(evaluation));
  EXPECT_EQ(evaluation.get_figure("join_refusal_count"), 0);
}

TEST(FullSites, do_not_let_handovers_take_the_room_that_recoveries_wait_for) {
  Scenario scenario = create_street(12, 10);
  const Projection projection = scenario.get_projection();
  for (int index = 0; ScenarioSite & site : scenario.sites) {
    const auto [row, column] = std::div(index++, 4);
    site.position = projection.unproject({street_site_spacing_m * column, street_site_spacing_m * row});
    site.max_sessions = 30;
  }
  // The players cross the grid in all directions, so handovers always wait. Eleven sites hold exactly all of them.
  SeededRandom random(1);
  for (int count = 0; count < 330; ++count) {
    for (Waypoint& waypoint : add_player(scenario, 0, 0).waypoints) {
      waypoint.position = {random.draw_uniform(0, 900), random.draw_uniform(0, 600)};
    }
  }
  SimulatedCluster cluster(scenario, get_tiny_game());
  cluster.advance_time(5s);
  ASSERT_GT(count_attempts(cluster, "no_capacity"), 0);
  cluster.get_site("s6").crash();
  cluster.run_to_end();
  EXPECT_TRUE(have_promises_held(cluster.evaluate_run()));
}

TEST(FullSites, give_the_sessions_of_silent_players_to_waiting_recoveries) {
  Scenario scenario = create_street(2, 8);
  for (ScenarioSite& site : scenario.sites) {
    site.max_sessions = 25;
  }
  add_player(scenario, 300, 300).waypoints.back().time_s = 2.5;
  add_players(scenario, 15, 300, 300);
  add_players(scenario, 10, 0, 0);
  // The release of p1 is lost.
  scenario.link_events = {{2, 3, std::vector<std::size_t>{0}, std::nullopt, {{&LinkParameters::loss_percent, 100}}}};
  SimulatedCluster cluster(scenario, get_tiny_game());
  cluster.advance_time(3500ms);
  ASSERT_EQ(cluster.get_site("s2").get_statistics().instance_count, 16);
  cluster.get_site("s1").crash();
  cluster.run_to_end();
  EXPECT_TRUE(have_promises_held(cluster.evaluate_run()));
}

TEST(FullSites, refuse_new_players_explicitly_until_there_is_room) {
  Scenario scenario = create_small_sites();
  add_players(scenario, 25, 0, 0);
  add_players(scenario, 25, 300, 300);
  add_player(scenario, 100, 100).waypoints.front().time_s = 2;
  SimulatedCluster cluster(scenario, get_tiny_game());
  cluster.advance_time(6s);
  EXPECT_EQ(cluster.get_player("p51").get_status().serving_site_id, "");
  cluster.get_player("p1").leave();
  EXPECT_TRUE(cluster.run_until([&] { return !cluster.get_player("p51").get_status().serving_site_id.empty(); }, 2s));
  // The refusal is repeated every 0.6 s.
  const double refusal_count = record_figure(cluster.evaluate_run(), "join_refusal_count");
  EXPECT_GE(refusal_count, 4);
  EXPECT_LE(refusal_count, 12);
}

TEST(FullSites, take_what_fits_from_a_drain_and_the_rest_when_room_appears) {
  Scenario scenario = create_small_sites();
  add_players(scenario, 20, 300, 300);
  add_players(scenario, 10, 0, 0);
  SimulatedCluster cluster(scenario, get_tiny_game());
  cluster.advance_time(2s);
  cluster.get_site("s1").get_node().start_drain(100);
  cluster.advance_time(8s);
  EXPECT_EQ(count_served_players(cluster, "s1"), 5);
  EXPECT_LE(count_attempts(cluster, "no_capacity"), 5 * 5);
  for (int number = 1; number <= 5; ++number) {
    cluster.get_player(fmt::format("p{}", number)).leave();
  }
  EXPECT_TRUE(cluster.run_until([&] { return cluster.get_site("s1").get_statistics().instance_count == 0; }, 5s));
  const Evaluation evaluation = cluster.evaluate_run();
  EXPECT_TRUE(have_promises_held(evaluation));
  EXPECT_LE(record_figure(evaluation, "missed_refreshes_percent"), 0.05);
}

/// Returns a site that its residents load to 85%, and an empty one.
Scenario create_loaded_site(double duration_s = 14) {
  Scenario scenario = create_street(2, duration_s);
  scenario.sites[0].render_extra_cost = extra_cost;
  scenario.warmup_s = 2;
  add_players(scenario, resident_count, 0, 0);
  return scenario;
}

TEST(LoadedSite, sheds_sessions_when_their_cost_rises) {
  SimulatedCluster cluster(create_loaded_site(), get_tiny_game());
  cluster.advance_time(5s);
  cluster.get_site("s1").set_frame_cost(400us);
  cluster.advance_time(4s);
  const std::uint64_t missed_count = cluster.get_player_counters().missed_refresh_count;
  RecordProperty("missed_count", std::to_string(missed_count));
  cluster.advance_time(4s);
  EXPECT_EQ(cluster.get_player_counters().missed_refresh_count, missed_count);
  EXPECT_NEAR(count_served_players(cluster, "s1") * 400e-6 * ticks_per_second, 0.91, 0.04);
}

TEST(LoadedSite, does_not_take_the_cost_of_a_join_herd_for_a_peak) {
  Scenario scenario = create_street(1, 6);
  for (std::size_t index = 0; index < resident_count; ++index) {
    add_player(scenario, 0, 0).waypoints.front().time_s = index < resident_count / 2 ? 1 : 3;
  }
  SimulatedCluster cluster(scenario, get_tiny_game());
  cluster.get_site("s1").set_frame_cost(500us);
  cluster.advance_time(1500ms);
  cluster.get_site("s1").set_frame_cost(250us);
  cluster.advance_time(3s);
  EXPECT_EQ(count_served_players(cluster, "s1"), resident_count);
}

TEST(LoadedSite, does_not_refill_between_peaks_of_the_cost) {
  Scenario scenario = create_loaded_site(35);
  add_players(scenario, 30, 0, 0);
  SimulatedCluster cluster(scenario, get_tiny_game());
  cluster.advance_time(5s);
  for (int period = 0; period < 5; ++period) {
    cluster.get_site("s1").set_frame_cost(400us);
    cluster.advance_time(3s);
    cluster.get_site("s1").set_frame_cost(250us);
    cluster.advance_time(3s);
  }
  const Evaluation evaluation = cluster.evaluate_run();
  record_figure(evaluation, "handover_count");
  EXPECT_LE(record_figure(evaluation, "missed_refreshes_percent"), 1.5);
}

TEST(LoadedSite, keeps_headroom_for_recurring_peaks_and_fills_once_they_end) {
  Scenario scenario = create_loaded_site(85);
  add_players(scenario, 10, 0, 0);
  SimulatedCluster cluster(scenario, get_tiny_game());
  std::vector<std::uint64_t> missed_counts;
  cluster.advance_time(3s);
  for (int period = 0; period < 3; ++period) {
    cluster.get_site("s1").set_frame_cost(360us);
    cluster.advance_time(1s);
    cluster.get_site("s1").set_frame_cost(278us);
    cluster.advance_time(15s);
    missed_counts.push_back(cluster.get_player_counters().missed_refresh_count);
  }
  RecordProperty("missed_counts", fmt::format("{} and {}", missed_counts.front(), missed_counts.back()));
  EXPECT_EQ(missed_counts.back(), missed_counts.front());
  advance_to(cluster, 84s);
  EXPECT_GE(count_served_players(cluster, "s1") * session_utilization, 0.95 * EdgeSettings{}.utilization_max);
}

/// Returns the refreshes that each player of a full site misses per stall of 33 ms.
double measure_loss_per_stall(std::uint64_t seed) {
  Scenario scenario = create_loaded_site();
  scenario.seed = seed;
  add_players(scenario, 3, 0, 0);
  // A neighbour would take the players of a server that stalls this often.
  scenario.sites.pop_back();
  SimulatedCluster cluster(scenario, get_tiny_game(), {.configure_edge = [](std::size_t, EdgeSettings& settings) {
                             settings.utilization_max = 0.95;
                           }});
  cluster.advance_time(3s);
  const std::uint64_t initial_missed_count = cluster.get_player_counters().missed_refresh_count;
  constexpr int stall_count = 10;
  for (int stall = 0; stall < stall_count; ++stall) {
    cluster.get_site("s1").pause();
    cluster.advance_time(33ms);
    cluster.get_site("s1").resume();
    cluster.advance_time(700ms);
  }
  const std::uint64_t missed_count = cluster.get_player_counters().missed_refresh_count - initial_missed_count;
  EXPECT_EQ(count_served_players(cluster, "s1"), scenario.players.size());
  return static_cast<double>(missed_count) / static_cast<double>(scenario.players.size() * stall_count);
}

TEST(LoadedSite, loses_little_more_than_the_frames_of_a_stall_with_any_seed) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    EXPECT_LE(measure_loss_per_stall(seed), 1) << "seed=" << seed;
  }
}

TEST(QuietSite, keeps_its_capacity_through_a_scheduling_stall) {
  Scenario scenario = create_street(2, 4);
  add_player(scenario, 0, 0);
  SimulatedCluster cluster(scenario, get_tiny_game());
  cluster.advance_time(2s);
  SimulatedEdge& site = cluster.get_site("s1");
  const std::uint32_t capacity = site.get_statistics().capacity;
  site.get_node().record_busy_time(0, 80ms);
  cluster.advance_time(100ms);
  RecordProperty("capacity", fmt::format("{} to {}", capacity, site.get_statistics().capacity));
  EXPECT_GE(site.get_statistics().capacity, 0.9 * capacity);
}

}  // namespace
}  // namespace twinrender
