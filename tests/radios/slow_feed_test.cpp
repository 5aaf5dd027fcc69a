#include "radio_fixture.h"
#include "support/known_issue.h"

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

TEST(SlowFeed, sends_a_join_to_the_nearest_site_if_every_site_has_one) {
  for (const double backhaul_ms : {180, 220, 260, 300}) {
    SCOPED_TRACE(backhaul_ms);
    Scenario scenario = create_street(2, 10);
    scenario.sites[0].backhaul_ms = scenario.sites[1].backhaul_ms = backhaul_ms;
    // By then, both feeds have settled after the cluster's start.
    add_player(scenario, 0, 0).waypoints.front().time_s = 2;
    SimulatedCluster cluster(scenario, get_tiny_game());
    cluster.advance_time(2s);
    ASSERT_TRUE(cluster.run_until_served_by("p1", "s1", 2s));
    cluster.advance_time(2s);
    cluster.get_site("s1").crash();
    EXPECT_TRUE(cluster.run_until_served_by("p1", "s2", 2s));
  }
}

TEST(SlowFeed, known_issue_sends_a_join_to_the_nearest_site_at_any_phase_of_the_feeds) {
  int distant_join_count = 0;
  for (const double backhaul_ms : {180, 220, 260, 300}) {
    Scenario scenario = create_street(2, 10);
    scenario.sites[0].backhaul_ms = scenario.sites[1].backhaul_ms = backhaul_ms;
    add_player(scenario, 0, 0);
    for (; scenario.seed <= 10; ++scenario.seed) {
      SimulatedCluster cluster(scenario, get_tiny_game());
      distant_join_count += cluster.run_until_served_by("p1", "s1", 2s) ? 0 : 1;
    }
  }
  EXPECT_KNOWN_FAILURE(EXPECT_EQ(distant_join_count, 0));
}

TEST(SlowFeed, permits_joins_and_recoveries_if_every_site_has_one) {
  for (const double backhaul_ms : {180, 220, 260, 300}) {
    SCOPED_TRACE(backhaul_ms);
    Scenario scenario = create_street(2, 10);
    scenario.sites[0].backhaul_ms = scenario.sites[1].backhaul_ms = backhaul_ms;
    add_player(scenario, 0, 0);
    SimulatedCluster cluster(scenario, get_tiny_game());
    const auto get_site_id = [&] { return cluster.get_player("p1").get_status().serving_site_id; };
    // Either site may have its feed first.
    ASSERT_TRUE(cluster.run_until([&] { return !get_site_id().empty(); }, 2s));
    cluster.advance_time(2s);
    const std::string site_id(get_site_id());
    cluster.get_site(site_id).crash();
    EXPECT_TRUE(cluster.run_until_served_by("p1", site_id == "s1" ? "s2" : "s1", 2s));
  }
}

void crash_tier_and_block_first_feed(SimulatedCluster& cluster) {
  for (const auto& node : cluster.get_logic_nodes()) {
    node->crash();
    cluster.get_context().network.block(node->get_endpoint(), cluster.get_site("s1").get_endpoint());
  }
}

TEST(LogicRestart, a_feed_that_does_not_resume_is_left_within_2_s_of_the_others) {
  Scenario scenario = create_street(2, 12);
  add_player(scenario, 0, 0);
  SimulatedCluster cluster(scenario, get_tiny_game());
  cluster.advance_time(3s);
  crash_tier_and_block_first_feed(cluster);
  cluster.advance_time(1s);
  const Tick state_tick = cluster.get_applied_tick();
  std::ranges::for_each(cluster.get_logic_nodes(), &SimulatedLogicNode::start);
  ASSERT_TRUE(
      cluster.run_until([&] { return cluster.get_site("s2").get_statistics().state_tick > state_tick + 10; }, 3s));
  EXPECT_TRUE(cluster.run_until_served_by("p1", "s2", 2s));
}

/// Restarts the logic tier, after which the player's edge gets no feed, and calls fail_destination at the first
/// request. Returns the longest time from the return of s2's feed until another edge serves the player, over the phases
/// of the probes.
Duration measure_second_recovery(const std::function<void(SimulatedCluster&, SimulatedEdge&)>& fail_destination) {
  Duration longest_time{};
  for (Duration downtime = 1s; downtime < 1400ms; downtime += 50ms) {
    Scenario scenario = create_street(3, 12);
    add_player(scenario, 0, 0);
    SimulatedCluster cluster(scenario, get_tiny_game());
    cluster.advance_time(3s);
    crash_tier_and_block_first_feed(cluster);
    cluster.advance_time(downtime);
    const auto get_state_tick = [&] { return cluster.get_site("s2").get_statistics().state_tick; };
    std::ranges::for_each(cluster.get_logic_nodes(), &SimulatedLogicNode::start);
    EXPECT_TRUE(cluster.run_until([&, state_tick = get_state_tick()] { return get_state_tick() > state_tick; }, 3s));
    const Duration start_time = cluster.get_time();
    SimulatedDevice& player = cluster.get_player("p1");
    EXPECT_TRUE(cluster.run_until_phase("p1", HandoverPhase::requested));
    const std::string destination_id(player.get_status().destination_site_id);
    fail_destination(cluster, cluster.get_site(destination_id));
    EXPECT_TRUE(cluster.run_until([&] { return player.get_status().serving_site_id != "s1"; }, 3s));
    EXPECT_NE(player.get_status().serving_site_id, destination_id);
    longest_time = std::max(longest_time, cluster.get_time() - start_time);
  }
  return longest_time;
}

TEST(LogicRestart, a_feed_that_does_not_resume_leaves_time_for_a_destination_that_dies) {
  EXPECT_LT(measure_second_recovery([](SimulatedCluster&, SimulatedEdge& edge) { edge.crash(); }), 2s);
}

TEST(KnownIssue, logic_restart_leaves_time_for_an_attach_that_never_commits) {
  const Duration recovery_time = measure_second_recovery([](SimulatedCluster& cluster, SimulatedEdge& edge) {
    for (const auto& node : cluster.get_logic_nodes()) {
      cluster.get_context().network.block(edge.get_endpoint(), node->get_endpoint());
    }
  });
  EXPECT_KNOWN_FAILURE(EXPECT_LT(recovery_time, 2s));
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
