// Conditions under which handovers freeze or recoveries are late. See docs/known-issues.md.
#include "radio_fixture.h"
#include "support/known_issue.h"

namespace twinrender {
namespace {

void expect_known_handover_freeze(const Scenario& scenario) {
  const Evaluation evaluation = run_scenario(scenario);
  ASSERT_GT(evaluation.get_figure("handover_count"), 0);
  EXPECT_KNOWN_FAILURE(EXPECT_EQ(evaluation.get_figure("freeze_p99_ms"), 0));
}

TEST(KnownIssue, handovers_bridge_radio_gaps_that_are_not_yet_learned) {
  Scenario scenario = create_riders(30);
  scenario.link.handover_blackout_ms = 40;
  expect_known_handover_freeze(scenario);
}

TEST(KnownIssue, handovers_onto_a_path_with_long_loss_bursts_do_not_freeze) {
  Scenario scenario = create_riders(90);
  scenario.link_events = {{.start_s = 0,
                           .end_s = 10,
                           .site_indexes = std::vector<std::size_t>{1},
                           .overrides = {{&LinkParameters::loss_percent, 10}, {&LinkParameters::loss_burst_ms, 30}}}};
  expect_known_handover_freeze(scenario);
}

TEST(KnownIssue, handovers_bridge_a_delay_step) {
  Scenario scenario = create_riders(20);
  scenario.link_events = {{.start_s = 4.5, .end_s = 10, .overrides = {{&LinkParameters::base_delay_ms, 30}}}};
  expect_known_handover_freeze(scenario);
}

TEST(KnownIssue, handovers_bridge_recurring_delay_spikes) {
  Scenario scenario = create_riders(20, 3);
  scenario.warmup_s = 20;
  // As on recorded drives, the radio holds its datagrams for longer than any permitted tap latency.
  for (int start_s = 1; start_s < 30; start_s += 3) {
    scenario.link_events.push_back({.start_s = 1.0 * start_s, .end_s = start_s + 0.21, .is_stall = true});
  }
  expect_known_handover_freeze(scenario);
}

TEST(KnownIssue, handovers_bridge_a_brief_cpu_stall) {
  Scenario scenario = create_riders(20);
  for (const std::size_t site_index : {0, 1}) {
    scenario.node_stalls.push_back({FaultTarget::edge_site, site_index, 4.8, 5, 1, 0.06});
  }
  expect_known_handover_freeze(scenario);
}

TEST(KnownIssue, handovers_from_a_slow_edge_do_not_freeze) {
  Scenario scenario = create_riders(40);
  scenario.node_stalls = {{FaultTarget::edge_site, 0, 4, 10, 0.1, 0.06}};
  expect_known_handover_freeze(scenario);
}

TEST(KnownIssue, first_loss_bursts_on_a_long_path_cost_no_refresh) {
  Scenario scenario = create_street(1, 6);
  scenario.warmup_s = 1;
  add_players(scenario, 20, 0, 0);
  scenario.link.base_delay_ms = 12;
  scenario.link.loss_percent = 2;
  scenario.link.loss_burst_ms = 20;
  const double missed_percent = run_scenario(scenario).get_figure("missed_refreshes_percent").value();
  EXPECT_KNOWN_FAILURE(EXPECT_LE(missed_percent, 0.05));
}

TEST(KnownIssue, repairs_do_not_double_the_load_of_a_lossy_link) {
  const auto measure_bytes_per_frame = [](double loss_percent) {
    Scenario scenario = create_street(1, 10);
    add_players(scenario, 4, 0, 0);
    scenario.link.loss_percent = loss_percent;
    scenario.link.loss_burst_packets = 4;
    return run_scenario(scenario, get_creatures_game()).get_figure("bytes_per_frame").value();
  };
  const double ratio = measure_bytes_per_frame(10) / measure_bytes_per_frame(0);
  EXPECT_KNOWN_FAILURE(EXPECT_LT(ratio, 2));
}

TEST(KnownIssue, play_continues_after_a_reboot_beside_a_dead_voter) {
  SimulatedCluster cluster(create_handover_scenario(), get_tiny_game());
  ASSERT_TRUE(run_until_frame(cluster, 2s));
  cluster.get_logic_nodes()[0]->cut_power();
  cluster.get_logic_nodes()[1]->cut_power();
  cluster.get_logic_nodes()[1]->start();
  cluster.advance_time(1s);
  EXPECT_KNOWN_FAILURE(EXPECT_TRUE(run_until_frame(cluster, 5s)));
}

}  // namespace
}  // namespace twinrender
