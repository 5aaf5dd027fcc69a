// Faults after which players must stay where they are, and the recoveries that this must not delay.
#include "sites_support.h"
#include "support/known_issue.h"

namespace twinrender {
namespace {

/// Returns 48 players on the 12 servers of s2, and 10 who ride from s1 to s2.
Scenario create_crowd(double duration_s) {
  Scenario scenario = create_server_street({2, 12, 2, 1}, 20, duration_s);
  add_players(scenario, 48, 300, 300);
  for (int index = 0; index < 10; ++index) {
    add_player(scenario, 10 * index, 280);
  }
  return scenario;
}

void expect_no_thrashing(const Evaluation& evaluation) {
  EXPECT_EQ(evaluation.get_figure("ungated_switch_count"), 0);
  EXPECT_LE(record_figure(evaluation, "handovers_per_site_change"), 1.2);
}

std::size_t count_recoveries(const SimulatedCluster& cluster) {
  return count_attempts(cluster, [](const HandoverRecord& attempt) { return attempt.kind == AttemptKind::recovery; });
}

TEST(Thrashing, players_stay_while_most_feeds_lag) {
  Scenario scenario = create_crowd(14);
  scenario.logic_voters = 1;
  SimulatedCluster cluster = start_cluster(scenario);
  const auto get_feed_byte_count = [&] { return cluster.get_site("s2-1").get_statistics().feed.received_byte_count; };
  cluster.advance_time(2s);
  const std::uint64_t byte_count = get_feed_byte_count();
  cluster.advance_time(1s);
  const double feed_kbit_per_s = static_cast<double>(get_feed_byte_count() - byte_count) * 8e-3;
  for (int number = 1; number <= 10; ++number) {
    cluster.get_site(fmt::format("s2-{}", number)).throttle_feed((0.75 + 0.01 * number) * feed_kbit_per_s);
  }
  cluster.advance_time(2s);
  EXPECT_GT(cluster.get_applied_tick() - cluster.get_site("s2-1").get_statistics().state_tick, 20);
  cluster.advance_time(500ms);
  for (const auto& server : cluster.get_sites()) {
    server->throttle_feed(0);
  }
  expect_no_thrashing(finish_run(cluster));
}

TEST(Thrashing, players_stay_while_edges_resume_at_different_times_after_a_restart_of_the_logic_tier) {
  SimulatedCluster cluster = start_cluster(create_crowd(16));
  const auto change_paths = [&](const SimulatedEdge& edge, auto change) {
    for (const auto& node : cluster.get_logic_nodes()) {
      std::invoke(change, cluster.get_context().network, node->get_endpoint(), edge.get_endpoint());
    }
  };
  cluster.advance_time(3s);
  std::ranges::for_each(cluster.get_logic_nodes(), &SimulatedLogicNode::crash);
  for (const auto& edge : cluster.get_sites()) {
    change_paths(*edge, &ServerNetwork::block);
  }
  cluster.advance_time(1s);
  std::ranges::for_each(cluster.get_logic_nodes(), &SimulatedLogicNode::start);
  for (const auto& edge : cluster.get_sites()) {
    change_paths(*edge, &ServerNetwork::unblock);
    cluster.advance_time(125ms);
  }
  expect_no_thrashing(finish_run(cluster));
  EXPECT_EQ(count_recoveries(cluster), 0);
}

TEST(Thrashing, players_stay_when_the_leader_loses_power_and_backhauls_differ) {
  Scenario scenario = create_crowd(14);
  for (ScenarioSite& server : std::span(scenario.sites).subspan(2, 12)) {
    server.backhaul_ms = 80;
  }
  for (const double time_s : {3, 7}) {
    scenario.faults.push_back({time_s, FaultAction::isolate, FaultTarget::logic_leader, 0, 2});
  }
  SimulatedCluster cluster = start_cluster(scenario);
  expect_no_thrashing(finish_run(cluster));
}

TEST(Thrashing, known_issue_stalls_of_100_ms_start_no_recovery_and_those_of_200_ms_complete_none) {
  SimulatedCluster cluster = start_cluster(create_crowd(8));
  for (const Duration stall_time : {100ms, 150ms, 200ms}) {
    for (const auto& server : cluster.get_sites()) {
      cluster.advance_time(130ms);
      server->stall(stall_time);
    }
    for (const auto& player : cluster.get_players()) {
      player->suspend(stall_time);
    }
    cluster.advance_time(stall_time);
    if (stall_time == 100ms) {
      EXPECT_KNOWN_FAILURE(EXPECT_EQ(count_recoveries(cluster), 0));
    }
  }
  cluster.run_to_end();
  EXPECT_GT(cluster.get_player_counters().missed_refresh_count, 0);
  const Evaluation evaluation = cluster.evaluate_run();
  EXPECT_KNOWN_FAILURE(EXPECT_EQ(evaluation.get_figure("ungated_switch_count"), 0));
}

TEST(Thrashing, the_players_of_nine_partitioned_sites_recover_within_400_ms) {
  Scenario scenario = create_server_street(std::vector<std::size_t>(19, 2), 8, 4);
  scenario.link.delay_per_km_ms = 1;
  for (int site_index = 5; site_index < 14; ++site_index) {
    add_players(scenario, 12, site_index * street_site_spacing_m, site_index * street_site_spacing_m);
  }
  add_server_faults(scenario, {.at_s = 1, .action = FaultAction::isolate}, 10, 18);
  scenario.faults.push_back({1, FaultAction::isolate, FaultTarget::logic_leader});
  SimulatedCluster cluster = start_cluster(scenario);
  const Evaluation evaluation = finish_run(cluster);
  EXPECT_EQ(evaluation.get_figure("ungated_switch_count"), 108);
  EXPECT_LE(record_figure(evaluation, "recovery_p99_ms"), 400);
}

TEST(Thrashing, a_recovery_whose_attach_is_lost_with_the_leader_takes_at_most_350_ms) {
  Scenario scenario = create_server_street({4}, 100, 3);
  add_players(scenario, 40, 0, 0);
  add_server_faults(scenario, {.at_s = 1, .action = FaultAction::kill}, 0, 1);
  Fault& leader_fault = scenario.faults.emplace_back(Fault{1, FaultAction::isolate, FaultTarget::logic_leader});
  for (const double time_s : {1.11, 1.13, 1.15}) {
    leader_fault.at_s = time_s;
    SimulatedCluster cluster = start_cluster(scenario);
    EXPECT_LE(finish_run(cluster).get_figure("recovery_max_ms").value(), 350) << "time_s=" << time_s;
  }
}

TEST(Thrashing, a_player_in_a_failed_district_leaves_a_draining_server_within_3_s) {
  Scenario scenario = create_street(11, 12);
  scenario.link.delay_per_km_ms = 1;
  add_player(scenario, 0, 0);
  add_server_faults(scenario, {.at_s = 1, .action = FaultAction::kill}, 0, 9);
  add_server_faults(scenario, {.at_s = 6, .action = FaultAction::drain}, 9, 1);
  SimulatedCluster cluster = start_cluster(scenario);
  cluster.advance_time(6s);
  ASSERT_EQ(count_served_players(cluster, "s10"), 1);
  EXPECT_TRUE(cluster.run_until_served_by("p1", "s11", 3s));
}

TEST(Thrashing, a_source_that_dies_during_an_overlap_is_replaced_within_400_ms) {
  for (const HandoverPhase phase : {HandoverPhase::requested, HandoverPhase::warming, HandoverPhase::matching}) {
    SimulatedCluster cluster = start_cluster(create_handover_scenario());
    ASSERT_TRUE(cluster.run_until_phase("p1", phase));
    cluster.get_site("s1").crash();
    EXPECT_LE(finish_run(cluster).get_figure("recovery_max_ms").value(), 400);
  }
}

TEST(Thrashing, the_last_round_trip_of_a_dead_source_does_not_prevent_its_replacement) {
  Scenario scenario = create_street(3, 14);
  add_players(scenario, 5, 0, 0);
  scenario.link_events = {{.start_s = 1, .end_s = 8, .overrides = {{&LinkParameters::base_delay_ms, 500}}}};
  SimulatedCluster cluster = start_cluster(scenario);
  cluster.advance_time(7s);
  std::ranges::for_each(cluster.get_sites(), &SimulatedEdge::crash);
  cluster.advance_time(2s);
  std::ranges::for_each(cluster.get_sites(), &SimulatedEdge::start);
  cluster.run_to_end();
  EXPECT_EQ(count_attempts(cluster,
                           [](const HandoverRecord& attempt) {
                             return attempt.switch_us > 9'000'000 && attempt.switch_us < 11'000'000;
                           }),
            5);
}

TEST(AttemptLimit, covers_the_handovers_to_a_lossy_site_of_four_servers) {
  Scenario scenario = create_server_street({1, 4}, 100, 30);
  add_player(scenario, 0, 0).waypoints = {{0, {100, 0}}, {3, {300, 0}}, {30, {300, 0}}};
  scenario.link_events = {
      {0, 30, std::nullopt, std::vector<std::size_t>{1, 2, 3, 4}, {{&LinkParameters::loss_percent, 30}}}};
  SimulatedCluster cluster = start_cluster(scenario);
  cluster.advance_time(29s);
  ASSERT_EQ(cluster.get_player("p1").get_status().serving_site_id, "s1-1");
  const auto attempt_count = std::ranges::count(cluster.get_attempts("p1"), "twin_lossy", &HandoverRecord::reason);
  ASSERT_GT(attempt_count, 0);
  EXPECT_LE(attempt_count, 3);
}

}  // namespace
}  // namespace twinrender
