// How soon a silent source is replaced, and what pauses that only look like a failure cost.
#include "sites_support.h"
#include "support/known_issue.h"

namespace twinrender {
namespace {

constexpr int player_count = 40;

/// The players stand at the single server of s1, and s2 has two.
Scenario create_residents(double duration_s) {
  Scenario scenario = create_server_street({1, 2}, 100, duration_s);
  add_players(scenario, player_count, 0, 0);
  return scenario;
}

std::uint64_t count_neighbor_admissions(SimulatedCluster& cluster) {
  return cluster.get_site("s2-1").get_statistics().admitted_count +
         cluster.get_site("s2-2").get_statistics().admitted_count;
}

TEST(HedgedRecovery, replaces_a_killed_or_isolated_source_within_117_ms_beside_a_dead_neighbor) {
  for (const FaultAction action : {FaultAction::kill, FaultAction::isolate}) {
    Scenario scenario = create_residents(4);
    add_server_faults(scenario, {.at_s = 2, .action = action}, 0, 2);
    SimulatedCluster cluster = start_cluster(scenario);
    const Evaluation evaluation = finish_run(cluster);
    EXPECT_EQ(evaluation.get_figure("ungated_switch_count"), player_count);
    EXPECT_LE(record_figure(evaluation, "recovery_max_ms"), 117);
  }
}

TEST(HedgedRecovery, a_running_twin_replaces_a_source_within_67_ms) {
  for (Duration overlap_time = 30ms; overlap_time < 250ms; overlap_time += 23ms) {
    SimulatedCluster cluster = start_cluster(create_handover_scenario());
    ASSERT_TRUE(cluster.run_until_phase("p1", HandoverPhase::warming));
    cluster.advance_time(overlap_time);
    cluster.get_site("s1").crash();
    SCOPED_TRACE(testing::Message() << "overlap_ms=" << overlap_time / 1ms);
    ASSERT_TRUE(cluster.run_until_served_by("p1", "s2", 100ms));
    const Evaluation evaluation = finish_run(cluster);
    // A twin that has passed the gate leaves no gap.
    if (evaluation.get_figure("missed_refresh_count") != 0) {
      EXPECT_LE(evaluation.get_figure("recovery_max_ms").value(), 67);
      EXPECT_LE(evaluation.get_figure("missed_refresh_count").value(), 3);
    }
  }
}

TEST(HedgedRecovery, a_twin_that_is_still_warming_up_replaces_a_source_within_67_ms) {
  for (Duration overlap_time = 10ms; overlap_time < 150ms; overlap_time += 7ms) {
    SimulatedCluster cluster = start_cluster(create_handover_scenario());
    ASSERT_TRUE(cluster.run_until_phase("p1", HandoverPhase::warming));
    cluster.advance_time(overlap_time);
    cluster.get_site("s1").crash();
    cluster.advance_time(1500ms);
    EXPECT_LE(cluster.evaluate_run().get_figure("recovery_max_ms").value(), 67) << "overlap_ms=" << overlap_time / 1ms;
  }
}

TEST(HedgedRecovery, known_issue_a_source_that_fails_at_the_request_is_replaced_within_67_ms) {
  double recovery_max_ms = 0;
  for (Scenario scenario = create_handover_scenario(); scenario.seed <= 40 && recovery_max_ms <= 67; ++scenario.seed) {
    SimulatedCluster cluster = start_cluster(scenario);
    ASSERT_TRUE(cluster.run_until_phase("p1", HandoverPhase::requested));
    cluster.get_site("s1").crash();
    cluster.advance_time(1500ms);
    recovery_max_ms = cluster.evaluate_run().get_figure("recovery_max_ms").value();
  }
  EXPECT_LE(recovery_max_ms, 134);
  EXPECT_KNOWN_FAILURE(EXPECT_LE(recovery_max_ms, 67));
}

TEST(HedgedRecovery, players_return_to_a_restarted_server_before_they_are_overdue) {
  Scenario scenario = create_residents(14);
  add_server_faults(scenario, {.at_s = 3, .action = FaultAction::kill, .duration_s = 2}, 0, 1);
  SimulatedCluster cluster = start_cluster(scenario);
  const Evaluation evaluation = finish_run(cluster);
  EXPECT_EQ(evaluation.get_figure("handover_count"), player_count);
  EXPECT_LE(record_figure(evaluation, "overdue_percent"), 5);
  EXPECT_EQ(evaluation.get_figure("return_percent"), 0);
}

TEST(HedgedRecovery, a_source_that_has_stalled_before_is_replaced_within_117_ms_of_its_crash) {
  for (const bool is_network_stalled : {false, true}) {
    SimulatedCluster cluster = start_cluster(create_residents(8));
    cluster.advance_time(2s);
    if (is_network_stalled) {
      cluster.set_datagram_filter([](const RadioDatagram& datagram) { return datagram.site_index != 0; });
    } else {
      cluster.get_site("s1-1").stall(90ms);
    }
    cluster.advance_time(90ms);
    cluster.set_datagram_filter(nullptr);
    cluster.advance_time(2s);
    EXPECT_EQ(count_served_players(cluster, "s1-1"), player_count);
    cluster.get_site("s1-1").crash();
    cluster.advance_time(1500ms);
    EXPECT_LE(cluster.evaluate_run().get_figure("recovery_max_ms").value(), 117)
        << "is_network_stalled=" << is_network_stalled;
  }
}

TEST(HedgedRecovery, known_issue_a_network_that_has_stalled_before_moves_nobody_with_a_stall_of_300_ms) {
  SimulatedCluster cluster = start_cluster(create_residents(10));
  for (const Duration stall_time : {90ms, 300ms}) {
    cluster.advance_time(2s);
    cluster.set_datagram_filter([](const RadioDatagram& datagram) { return datagram.site_index != 0; });
    cluster.advance_time(stall_time);
    cluster.set_datagram_filter(nullptr);
  }
  cluster.advance_time(2s);
  EXPECT_KNOWN_FAILURE(EXPECT_EQ(count_served_players(cluster, "s1-1"), player_count));
  cluster.get_site("s1-1").crash();
  cluster.advance_time(600ms);
  EXPECT_EQ(count_served_players(cluster, "s1-1"), 0);
}

TEST(HedgedRecovery, a_source_that_keeps_pausing_moves_nobody_with_a_pause_of_300_ms) {
  Scenario scenario = create_residents(10);
  scenario.node_stalls = {{FaultTarget::edge_site, 0, 1, 8, 0.7, 0.06}};
  SimulatedCluster cluster = start_cluster(scenario);
  cluster.advance_time(8s);
  cluster.get_site("s1-1").stall(300ms);
  cluster.run_to_end();
  EXPECT_EQ(cluster.evaluate_run().get_figure("ungated_switch_count"), 0);
}

TEST(HedgedRecovery, known_issue_a_source_that_keeps_pausing_is_replaced_within_230_ms_of_its_crash) {
  Scenario scenario = create_residents(10);
  scenario.node_stalls = {{FaultTarget::edge_site, 0, 1, 8, 0.7, 0.06}};
  SimulatedCluster cluster = start_cluster(scenario);
  cluster.advance_time(8s);
  cluster.get_site("s1-1").crash();
  cluster.advance_time(1500ms);
  const double recovery_max_ms = record_figure(cluster.evaluate_run(), "recovery_max_ms");
  EXPECT_LE(recovery_max_ms, 500);
  EXPECT_KNOWN_FAILURE(EXPECT_LE(recovery_max_ms, 230));
}

TEST(HedgedRecovery, a_long_path_outwaits_a_first_stall_of_200_ms_and_still_replaces_a_crashed_source) {
  Scenario scenario = create_residents(9);
  scenario.link.base_delay_ms = 6;
  SimulatedCluster cluster = start_cluster(scenario);
  cluster.advance_time(2s);
  cluster.get_site("s1-1").stall(80ms);
  cluster.advance_time(1s);
  EXPECT_EQ(count_neighbor_admissions(cluster), 0);
  cluster.get_site("s1-1").stall(200ms);
  cluster.advance_time(3s);
  EXPECT_EQ(count_served_players(cluster, "s1-1"), player_count);
  cluster.get_site("s1-1").crash();
  cluster.advance_time(2s);
  EXPECT_LE(record_figure(cluster.evaluate_run(), "recovery_max_ms"), 500);
}

TEST(HedgedRecovery, a_pause_of_up_to_100_ms_causes_no_switch_and_leaves_no_instance) {
  for (const Duration pause : {40ms, 60ms, 80ms, 100ms}) {
    SimulatedCluster cluster = start_cluster(create_residents(4));
    cluster.advance_time(2s);
    cluster.get_site("s1-1").stall(pause);
    cluster.advance_time(pause + 100ms);
    EXPECT_GT(count_neighbor_admissions(cluster), 0);
    for (const char* server_id : {"s2-1", "s2-2"}) {
      EXPECT_EQ(cluster.get_site(server_id).get_statistics().instance_count, 0);
    }
    cluster.run_to_end();
    EXPECT_EQ(cluster.evaluate_run().get_figure("ungated_switch_count"), 0) << "pause_ms=" << pause / 1ms;
  }
}

TEST(HedgedRecovery, a_handover_that_starts_during_a_pause_of_100_ms_passes_the_gate) {
  SimulatedCluster reference = start_cluster(create_handover_scenario());
  reference.run_to_end();
  const Duration request_time = reference.get_attempts("p1").at(0).start_us * 1us;
  for (const Duration lead : {8ms, 12ms, 16ms, 20ms}) {
    SimulatedCluster cluster = start_cluster(create_handover_scenario());
    cluster.advance_time(request_time - lead);
    cluster.get_site("s1").stall(100ms);
    cluster.run_to_end();
    EXPECT_EQ(cluster.evaluate_run().get_figure("ungated_switch_count"), 0) << "lead_ms=" << lead / 1ms;
  }
}

TEST(HedgedRecovery, a_pause_of_the_device_or_its_radio_starts_no_hedge) {
  SimulatedCluster cluster = start_cluster(create_residents(12));
  for (const Duration pause : {60ms, 100ms, 150ms, 200ms}) {
    for (const auto interrupt : {&SimulatedDevice::suspend, &SimulatedDevice::cut_radio}) {
      cluster.advance_time(1s);
      for (const auto& player : cluster.get_players()) {
        std::invoke(interrupt, *player, pause);
      }
    }
  }
  cluster.run_to_end();
  EXPECT_EQ(count_neighbor_admissions(cluster), 0);
}

TEST(HedgedRecovery, pauses_of_200_ms_on_every_server_move_each_player_at_most_as_often_as_it_has_tokens) {
  SimulatedCluster cluster = start_cluster(create_residents(10));
  cluster.advance_time(1s);
  for (int round = 0; round < 4; ++round) {
    for (const auto& server : cluster.get_sites()) {
      cluster.advance_time(700ms);
      server->stall(200ms);
    }
  }
  cluster.run_to_end();
  EXPECT_LE(record_figure(cluster.evaluate_run(), "ungated_switch_count"), 3 * player_count);
}

}  // namespace
}  // namespace twinrender
