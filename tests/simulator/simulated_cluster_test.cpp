#include "support/simulated_street.h"

namespace twinrender {
namespace {

TEST(SimulatedCluster, hands_a_rider_over_without_a_freeze) {
  SimulatedCluster cluster(create_handover_scenario(), get_tiny_game());
  ASSERT_TRUE(cluster.run_until_served_by("p1", "s1", 2s));
  ASSERT_TRUE(cluster.run_until_phase("p1", HandoverPhase::matching));
  ASSERT_TRUE(cluster.run_until_served_by("p1", "s2", 1s));
  cluster.run_to_end();

  const Evaluation evaluation = cluster.evaluate_run();
  EXPECT_TRUE(have_promises_held(evaluation));
  EXPECT_EQ(evaluation.get_figure("handover_count"), 1);
  EXPECT_EQ(evaluation.get_figure("freeze_p99_ms"), 0);
  EXPECT_TRUE(cluster.run_until([&] { return cluster.is_idle(); }, 1s));
}

TEST(SimulatedCluster, longest_poll_interval_neither_freezes_nor_predicts) {
  Scenario scenario = create_handover_scenario();
  scenario.edge_poll_interval = std::chrono::milliseconds(edge_poll_interval_max_ms);
  SimulatedCluster cluster(scenario, get_tiny_game());
  cluster.run_to_end();

  const Evaluation evaluation = cluster.evaluate_run();
  EXPECT_TRUE(have_promises_held(evaluation));
  EXPECT_EQ(evaluation.get_figure("handover_count"), 1);
  EXPECT_EQ(evaluation.get_figure("missed_refreshes_percent"), 0);
  EXPECT_EQ(evaluation.get_figure("predicted_frames_percent"), 0);
}

TEST(SimulatedCluster, node_stalls_cause_missed_refreshes_that_no_fault_explains) {
  Scenario scenario = create_street(1, 6);
  add_player(scenario, 0, 0);
  scenario.node_stalls = {{FaultTarget::edge_site, 0, 1, 4, 1, 0.06}};
  SimulatedCluster cluster(scenario, get_tiny_game());
  cluster.run_to_end();

  const Evaluation evaluation = cluster.evaluate_run();
  EXPECT_GT(evaluation.get_figure("missed_refreshes_percent"), 1);
  EXPECT_EQ(evaluation.get_figure("recovery_count"), 0);
}

TEST(SimulatedCluster, a_host_slowdown_takes_its_ratio_of_the_cpu_time_from_each_of_its_edges) {
  const auto measure_core_usage = [](std::vector<std::size_t> slowed_site_indexes) {
    Scenario scenario = create_street(2, 4);
    for (int index = 0; index < 8; ++index) {
      add_player(scenario, 300 * (index % 2), 300 * (index % 2));
    }
    scenario.host_slowdowns = {
        {.site_indexes = std::move(slowed_site_indexes), .start_s = 1, .end_s = 4, .stolen_percent = 80}};
    SimulatedCluster cluster(scenario, get_tiny_game());
    const auto sum_cpu_time = [&] {
      return cluster.get_site("s1").get_host().get_sample({}).cpu_time +
             cluster.get_site("s2").get_host().get_sample({}).cpu_time;
    };
    cluster.advance_time(1s);
    // Each edge's four players now need 96% of a core.
    cluster.get_site("s1").set_frame_cost(4ms);
    cluster.get_site("s2").set_frame_cost(4ms);
    const Duration initial_cpu_time = sum_cpu_time();
    cluster.advance_time(300ms);
    return to_seconds(sum_cpu_time() - initial_cpu_time) / 0.3;
  };
  EXPECT_GT(measure_core_usage({}), 1.5);
  EXPECT_NEAR(measure_core_usage({0, 1}), 0.4, 0.08);
}

TEST(SimulatedCluster, a_host_slowdown_excuses_no_gap) {
  Scenario scenario = create_street(1, 6);
  add_player(scenario, 0, 0);
  scenario.host_slowdowns = {
      {.site_indexes = {0}, .start_s = 2, .end_s = 3, .stolen_percent = 50, .slice_min_ms = 100, .slice_max_ms = 200}};
  SimulatedCluster cluster(scenario, get_tiny_game());
  cluster.run_to_end();

  const Evaluation evaluation = cluster.evaluate_run();
  EXPECT_GT(evaluation.get_figure("missed_refreshes_percent"), 1);
  EXPECT_EQ(evaluation.get_figure("recovery_count"), 0);
}

TEST(SimulatedCluster, injects_every_kind_of_scenario_fault) {
  Scenario scenario = create_street(3, 30);
  add_player(scenario, 80, 530);
  scenario.faults = {{1, FaultAction::kill, FaultTarget::handover_source, 0, 1},
                     {6, FaultAction::pause, FaultTarget::logic_leader, 0, 1},
                     {8, FaultAction::isolate, FaultTarget::logic_follower, 0, 1},
                     {10, FaultAction::restart_old_disk, FaultTarget::logic_node, 0, 1},
                     {12, FaultAction::restart_empty_disk, FaultTarget::logic_node, 1, 1},
                     {14, FaultAction::restart, FaultTarget::logic_leader},
                     {15, FaultAction::kill, FaultTarget::logic_all, 0, 1},
                     {22, FaultAction::throttle_feed, FaultTarget::edge_site, 0, 1, 10},
                     {24, FaultAction::drain, FaultTarget::edge_site, 0, 1},
                     {26, FaultAction::restart, FaultTarget::edge_site, 1}};
  SimulatedCluster cluster(scenario, get_tiny_game());
  cluster.run_to_end();

  EXPECT_TRUE(have_promises_held(cluster.evaluate_run()));
  EXPECT_EQ(cluster.get_site("s1").get_crash_count(), 1);
  EXPECT_EQ(cluster.get_site("s2").get_crash_count(), 1);
  std::uint64_t logic_crash_count = 0;
  for (const auto& node : cluster.get_logic_nodes()) {
    logic_crash_count += node->get_crash_count();
  }
  EXPECT_EQ(logic_crash_count, 6);
  EXPECT_EQ(cluster.get_outages().get_quorum_losses().size(), 1);
}

TEST(SimulatedCluster, reports_a_long_gap_that_no_outage_explains) {
  SimulatedCluster cluster(create_handover_scenario(), get_tiny_game());
  cluster.advance_time(1s);
  cluster.set_datagram_filter([](const RadioDatagram&) { return false; });
  cluster.advance_time(2100ms);
  cluster.set_datagram_filter(nullptr);
  cluster.run_to_end();
  EXPECT_EQ(cluster.evaluate_run().violations.get_entry(Promise::recovery).count, 1);
}

TEST(SimulatedCluster, counts_a_radio_cut_and_a_suspension_as_outages) {
  SimulatedCluster cluster(create_handover_scenario(), get_tiny_game());
  cluster.advance_time(1s);
  cluster.get_player("p1").cut_radio(2100ms);
  cluster.advance_time(7s);
  cluster.get_player("p1").suspend(2100ms);
  cluster.run_to_end();

  const Evaluation evaluation = cluster.evaluate_run();
  EXPECT_TRUE(have_promises_held(evaluation));
  EXPECT_GE(evaluation.get_figure("outage_gap_max_ms"), 2000);
}

/// Returns the violations of the input promise if p1's radio is cut from 1 s to 4 s and again until it leaves, and a
/// filter drops everything in between.
std::uint64_t count_input_violations(Duration time_between_cuts) {
  SimulatedCluster cluster(create_handover_scenario(), get_tiny_game());
  cluster.advance_time(1s);
  cluster.set_datagram_filter([](const RadioDatagram&) { return false; });
  cluster.get_player("p1").cut_radio(3s);
  cluster.advance_time(3s + time_between_cuts);
  cluster.get_player("p1").cut_radio(20s);
  cluster.run_to_end();
  return cluster.evaluate_run().violations.get_entry(Promise::inputs).count;
}

TEST(SimulatedCluster, requires_an_acknowledgement_after_two_seconds_without_an_outage) {
  EXPECT_EQ(count_input_violations(1900ms), 0);
  EXPECT_GT(count_input_violations(2100ms), 0);
}

TEST(SimulatedCluster, expects_no_taps_during_a_suspension) {
  Scenario scenario = create_handover_scenario();
  scenario.players[0].taps[0].taps_per_s = 20;
  SimulatedCluster cluster(scenario, get_tiny_game());
  cluster.advance_time(1s);
  cluster.get_player("p1").suspend(9s);
  cluster.run_to_end();
  EXPECT_TRUE(have_promises_held(cluster.evaluate_run()));
}

TEST(SimulatedCluster, delays_frames_by_their_cost) {
  SimulatedCluster cluster(create_handover_scenario(), get_tiny_game());
  cluster.get_site("s1").set_frame_cost(5ms);
  cluster.advance_time(3s);
  EXPECT_NEAR(cluster.evaluate_run().get_figure("site_utilization_max").value(), 0.3, 0.03);
}

TEST(SimulatedCluster, applies_a_wall_clock_step_to_token_expiry) {
  SimulatedCluster cluster(create_handover_scenario(), get_tiny_game());
  cluster.get_site("s1").step_wall_clock(48h);
  cluster.advance_time(1s);
  EXPECT_EQ(cluster.get_player("p1").get_status().serving_site_id, "s2");
  EXPECT_GT(cluster.get_site("s1").get_statistics().rejected_datagram_count, 0);
}

TEST(NodeClock, converts_a_reading_back_to_virtual_time) {
  for (const double drift_ppm : {-500.0, 0.0, 500.0}) {
    const NodeClock clock(100h, drift_ppm);
    const Duration time = clock.get_virtual_time(TimePoint(100h + 1000s));
    EXPECT_GE(clock.read(time), TimePoint(100h + 1000s));
    EXPECT_LT(clock.read(time - 5ns), TimePoint(100h + 1000s));
    EXPECT_NEAR(static_cast<double>((1000s - time) / 1ms), drift_ppm, 1.5);
  }
}

}  // namespace
}  // namespace twinrender
