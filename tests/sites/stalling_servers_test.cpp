// Servers whose hosts or networks stall irregularly.
#include "sites_support.h"
#include "support/known_issue.h"

namespace twinrender {
namespace {

constexpr int rider_count = 60;

/// The riders cross from s1 to s2 one after another, between 10 s and 30 s.
Scenario create_crossing(const std::vector<std::size_t>& server_counts) {
  Scenario scenario = create_server_street(server_counts, 200, 34);
  for (int index = 0; index < rider_count; ++index) {
    const double start_s = 5 + 20.0 * index / rider_count;
    ScenarioPlayer& rider = add_player(scenario, 0, 0);
    rider.waypoints = {{start_s, {100, 0}}, {start_s + 8, {220, 0}}, {scenario.duration_s, {220, 0}}};
    rider.taps.clear();
  }
  return scenario;
}

/// Stalls the server for 20 to 120 ms, every 3 s on average.
void stall_randomly(SimulatedCluster& cluster, const std::string& server_id, SeededRandom& random) {
  for (Duration time{}; time < from_seconds(cluster.get_scenario().duration_s);
       time += from_seconds(random.draw_exponential(3))) {
    cluster.schedule_at(time, [&cluster, server_id, stall_time = from_seconds(random.draw_uniform(0.02, 0.12))] {
      cluster.get_site(server_id).stall(stall_time);
    });
  }
}

std::size_t count_arrivals(const SimulatedCluster& cluster, const std::string& server_id) {
  const std::size_t count = count_attempts(cluster, [&](const HandoverRecord& attempt) {
    return attempt.kind == AttemptKind::handover && attempt.destination_site_id == server_id;
  });
  testing::Test::RecordProperty(server_id, std::to_string(count));
  return count;
}

TEST(StallingServers, a_sibling_takes_the_arrivals_of_randomly_and_periodically_stalled_servers) {
  SimulatedCluster cluster = start_cluster(create_crossing({1, 3}));
  SeededRandom random(1);
  stall_randomly(cluster, "s2-1", random);
  for (Duration time{}; time < 34s; time += 4s) {
    cluster.schedule_at(time, [&] { cluster.get_site("s2-2").stall(120ms); });
  }
  const Evaluation evaluation = finish_run(cluster);
  EXPECT_GE(count_arrivals(cluster, "s2-3"), 0.95 * rider_count);
  EXPECT_EQ(record_figure(evaluation, "frozen_handover_count"), 0);
  EXPECT_EQ(evaluation.get_figure("handover_count"), rider_count);
  EXPECT_EQ(evaluation.get_figure("overdue_percent"), 0);
}

TEST(StallingServers, a_sibling_takes_the_arrivals_of_a_server_whose_network_stalls) {
  Scenario scenario = create_crossing({1, 2});
  add_players(scenario, 16, 300, 300);
  SimulatedCluster cluster = start_cluster(scenario);
  cluster.set_datagram_filter(
      [&](const RadioDatagram& datagram) { return datagram.site_index != 1 || cluster.get_time() % 3s < 2900ms; });
  const Evaluation evaluation = finish_run(cluster);
  EXPECT_GE(count_arrivals(cluster, "s2-2"), 0.95 * rider_count);
  EXPECT_EQ(record_figure(evaluation, "frozen_handover_count"), 0);
}

TEST(StallingServers, a_server_whose_network_keeps_stalling_loses_its_players) {
  Scenario scenario = create_server_street({1, 1}, 200, 12);
  add_players(scenario, 20, 0, 0);
  SimulatedCluster cluster = start_cluster(scenario);
  cluster.advance_time(2s);
  cluster.set_datagram_filter([&](const RadioDatagram& datagram) {
    // The first stall moves nobody, but makes the clients expect more.
    const Duration stall_time = cluster.get_time() < 2500ms ? 90ms : 250ms;
    return datagram.site_index != 0 || cluster.get_time() % 500ms >= stall_time;
  });
  cluster.advance_time(3s);
  EXPECT_EQ(count_served_players(cluster, "s1-1"), 0);
}

TEST(StallingServers, stalls_of_all_servers_neither_delay_nor_add_handovers) {
  SimulatedCluster cluster = start_cluster(create_crossing({4, 4}));
  SeededRandom random(1);
  for (const ScenarioSite& server : cluster.get_scenario().sites) {
    stall_randomly(cluster, server.id, random);
  }
  cluster.run_to_end();
  const Evaluation evaluation = cluster.evaluate_run();
  record_figure(evaluation, "frozen_handover_count");
  EXPECT_EQ(evaluation.get_figure("handover_count"), rider_count);
  EXPECT_EQ(evaluation.get_figure("overdue_percent"), 0);
  for (const char* server_id : {"s2-1", "s2-2", "s2-3", "s2-4"}) {
    EXPECT_LE(count_arrivals(cluster, server_id), 0.75 * rider_count);
  }
}

TEST(StallingServers, a_brief_overload_of_the_destination_makes_no_handover_overdue) {
  Scenario scenario = create_crossing({1, 1});
  add_players(scenario, 30, 300, 300);
  SimulatedCluster cluster = start_cluster(scenario);
  cluster.advance_time(12s);
  SimulatedEdge& destination = cluster.get_site("s2-1");
  destination.set_frame_cost(1ms);
  cluster.advance_time(700ms);
  destination.set_frame_cost(20us);
  cluster.run_to_end();
  ASSERT_EQ(destination.get_statistics().slow_period_count, 1U);
  EXPECT_EQ(cluster.evaluate_run().get_figure("overdue_percent"), 0);
}

TEST(StallingServers, a_twin_that_has_passed_the_gate_ends_its_probation_when_the_source_stalls) {
  Scenario scenario = create_handover_scenario();
  scenario.link.loss_percent = 0;
  SimulatedCluster cluster = start_cluster(scenario);
  ASSERT_TRUE(cluster.run_until_phase("p1", HandoverPhase::matching));
  cluster.advance_time(400ms);
  ASSERT_EQ(cluster.get_player("p1").get_status().serving_site_id, "s1");
  cluster.get_site("s1").stall(60ms);
  const Evaluation evaluation = finish_run(cluster);
  EXPECT_EQ(evaluation.get_figure("handover_count"), 1);
  EXPECT_EQ(evaluation.get_figure("missed_refresh_count"), 0);
}

/// From 3 s on, s1-1 runs only between random stalls for burst_time. Returns the figures of its 30 residents.
Evaluation saturate_host(Duration burst_time) {
  Scenario scenario = create_server_street({1, 1}, 200, to_seconds(burst_time) + 12);
  add_players(scenario, 30, 0, 0);
  SimulatedCluster cluster = start_cluster(scenario);
  SeededRandom random(1);
  cluster.advance_time(3s);
  while (cluster.get_time() < 3s + burst_time) {
    const Duration stall_time = from_seconds(random.draw_uniform(0.05, 0.2));
    cluster.get_site("s1-1").stall(stall_time);
    cluster.advance_time(stall_time + 20ms);
  }
  cluster.run_to_end();
  return cluster.evaluate_run();
}

TEST(StallingServers, a_saturated_host_is_evacuated_through_the_gate_within_3_s) {
  for (const Duration burst_time : {3s, 9s}) {
    const Evaluation evaluation = saturate_host(burst_time);
    record_figure(evaluation, "frozen_handover_count");
    record_figure(evaluation, "missed_refresh_count");
    EXPECT_EQ(evaluation.get_figure("handover_count"), 30);
    EXPECT_EQ(evaluation.get_figure("ungated_switch_count"), 0);
  }
}

TEST(StallingServers, known_issue_a_host_that_is_saturated_for_4_s_keeps_its_players) {
  const Evaluation evaluation = saturate_host(4s);
  EXPECT_KNOWN_FAILURE(EXPECT_EQ(evaluation.get_figure("handover_count"), 0));
}

/// From 3 s until end_s, s1-1 pauses for half of the time.
void add_periodic_pauses(Scenario& scenario, double pause_s, double end_s) {
  scenario.node_stalls = {{FaultTarget::edge_site, 0, 3, end_s, 2 * pause_s, pause_s}};
}

TEST(StallingServers, a_server_that_pauses_for_half_of_the_time_loses_its_players_and_takes_no_arrivals) {
  for (const double pause_s : {0.1, 0.17, 0.3}) {
    SCOPED_TRACE(pause_s);
    Scenario scenario = create_server_street({2, 1}, 200, 10);
    add_players(scenario, 40, 0, 0);
    for (int index = 0; index < 20; ++index) {
      add_player(scenario, 0, 0).waypoints.front().time_s = 5 + 0.2 * index;
    }
    add_periodic_pauses(scenario, pause_s, 10);
    SimulatedCluster cluster = start_cluster(scenario);
    cluster.advance_time(5s);
    const std::uint64_t admitted_count = cluster.get_site("s1-1").get_statistics().admitted_count;
    ASSERT_GT(admitted_count, 10);
    cluster.advance_time(1s);
    EXPECT_EQ(count_served_players(cluster, "s1-1"), 0);
    const auto missed_count = cluster.get_player_counters().missed_refresh_count;
    cluster.run_to_end();
    EXPECT_EQ(cluster.get_site("s1-1").get_statistics().admitted_count, admitted_count);
    EXPECT_EQ(cluster.get_player_counters().missed_refresh_count, missed_count);
  }
}

TEST(StallingServers, a_server_that_starts_to_pause_costs_no_refresh_after_its_second_pause) {
  for (const double pause_s : {0.03, 0.06, 0.1}) {
    Scenario scenario = create_server_street({1}, 200, 8);
    add_players(scenario, 20, 0, 0);
    for (ScenarioPlayer& player : scenario.players) {
      player.taps.clear();
    }
    add_periodic_pauses(scenario, pause_s, 8);
    SimulatedCluster cluster = start_cluster(scenario);
    cluster.advance_time(3s + from_seconds(4 * pause_s) + 200ms);
    const auto missed_count = cluster.get_player_counters().missed_refresh_count;
    cluster.run_to_end();
    EXPECT_EQ(cluster.get_player_counters().missed_refresh_count, missed_count) << "pause_s=" << pause_s;
  }
}

TEST(StallingServers, no_handover_switches_to_a_twin_whose_server_has_started_to_pause) {
  SimulatedCluster cluster = start_cluster(create_handover_scenario());
  ASSERT_TRUE(cluster.run_until_phase("p1", HandoverPhase::matching));
  const auto missed_count = cluster.get_player_counters().missed_refresh_count;
  for (int count = 0; count < 4; ++count) {
    cluster.get_site("s2").stall(300ms);
    cluster.advance_time(600ms);
  }
  EXPECT_EQ(cluster.get_player("p1").get_status().serving_site_id, "s1");
  EXPECT_EQ(cluster.get_player_counters().missed_refresh_count, missed_count);
}

TEST(StallingServers, pauses_of_100_ms_evacuate_through_the_gate_and_the_players_return_once) {
  Scenario scenario = create_server_street({1, 1}, 200, 45);
  add_players(scenario, 20, 0, 0);
  add_periodic_pauses(scenario, 0.1, 10);
  SimulatedCluster cluster = start_cluster(scenario);
  cluster.advance_time(6s);
  EXPECT_EQ(count_served_players(cluster, "s1-1"), 0);
  cluster.advance_time(15s);
  EXPECT_EQ(count_served_players(cluster, "s1-1"), 0);
  cluster.advance_time(23s);
  EXPECT_EQ(count_served_players(cluster, "s1-1"), 20);
  cluster.run_to_end();
  EXPECT_EQ(cluster.evaluate_run().get_figure("handover_count"), 40);
  EXPECT_EQ(cluster.evaluate_run().get_figure("ungated_switch_count"), 0);
}

}  // namespace
}  // namespace twinrender
