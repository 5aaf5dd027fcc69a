#include "radio_fixture.h"

namespace twinrender {
namespace {

TEST(SlowFeed, up_to_120_milliseconds_of_backhaul_cause_no_ungated_switch) {
  for (const double backhaul_ms : {75, 90, 105, 120}) {
    for (const double neighbor_backhaul_ms : {2.0, backhaul_ms}) {
      Scenario scenario = create_riders(10, 2);
      for (ScenarioSite& site : scenario.sites) {
        site.backhaul_ms = neighbor_backhaul_ms;
      }
      scenario.sites[1].backhaul_ms = backhaul_ms;
      add_players(scenario, 10, street_site_spacing_m, street_site_spacing_m);
      EXPECT_EQ(run_scenario(scenario).get_figure("ungated_switch_count"), 0)
          << "backhaul_ms=" << backhaul_ms << " neighbor_backhaul_ms=" << neighbor_backhaul_ms;
    }
  }
}

TEST(SlowFeed, is_left_through_the_similarity_gate) {
  Scenario scenario = create_street(2, 8);
  scenario.sites[0].backhaul_ms = 130;
  add_player(scenario, 0, 0);
  SimulatedCluster cluster(scenario, get_tiny_game());
  cluster.run_to_end();
  ASSERT_EQ(cluster.get_attempts("p1").size(), 1);
  EXPECT_EQ(cluster.get_attempts("p1").front().kind, AttemptKind::handover);
  EXPECT_EQ(cluster.get_attempts("p1").front().reason, "source_lagging");
  EXPECT_EQ(cluster.get_player("p1").get_status().serving_site_id, "s2");
}

TEST(SlowFeed, permits_joins_and_recoveries_if_every_site_has_one) {
  for (const double backhaul_ms : {180, 220, 260, 300}) {
    SCOPED_TRACE(backhaul_ms);
    Scenario scenario = create_street(2, 10);
    scenario.sites[0].backhaul_ms = scenario.sites[1].backhaul_ms = backhaul_ms;
    add_player(scenario, 0, 0);
    SimulatedCluster cluster(scenario, get_tiny_game());
    ASSERT_TRUE(cluster.run_until_served_by("p1", "s1", 2s));
    cluster.advance_time(2s);
    cluster.get_site("s1").crash();
    EXPECT_TRUE(cluster.run_until_served_by("p1", "s2", 2s));
  }
}

TEST(LogicRestart, a_feed_that_does_not_resume_is_left_within_2_s_of_the_others) {
  Scenario scenario = create_street(2, 12);
  add_player(scenario, 0, 0);
  SimulatedCluster cluster(scenario, get_tiny_game());
  cluster.advance_time(3s);
  for (const auto& node : cluster.get_logic_nodes()) {
    node->crash();
    cluster.get_context().network.block(node->get_endpoint(), cluster.get_site("s1").get_endpoint());
  }
  cluster.advance_time(1s);
  const Tick state_tick = cluster.get_applied_tick();
  std::ranges::for_each(cluster.get_logic_nodes(), &SimulatedLogicNode::start);
  ASSERT_TRUE(
      cluster.run_until([&] { return cluster.get_site("s2").get_statistics().state_tick > state_tick + 10; }, 3s));
  EXPECT_TRUE(cluster.run_until_served_by("p1", "s2", 2s));
}

TEST(LeaderPauses, thirty_in_a_row_cause_no_ungated_switch) {
  Scenario scenario = create_street(4, 26);
  for (const double east_m : {0, 300, 600, 900}) {
    add_players(scenario, 2, east_m, east_m);
  }
  SimulatedCluster cluster(scenario, get_tiny_game());
  cluster.advance_time(2s);
  for (int count = 0; count < 30; ++count) {
    SimulatedLogicNode* leader = cluster.find_leader();
    ASSERT_NE(leader, nullptr);
    leader->pause();
    cluster.advance_time(500ms);
    leader->resume();
    cluster.advance_time(200ms);
  }
  cluster.run_to_end();
  const Evaluation evaluation = cluster.evaluate_run();
  EXPECT_EQ(evaluation.get_figure("ungated_switch_count"), 0);
  EXPECT_EQ(evaluation.get_figure("missed_refreshes_percent"), 0);
}

}  // namespace
}  // namespace twinrender
