// What each SlowdownPolicy does on a host whose frames become late gradually.
#include "sites_support.h"
#include "support/known_issue.h"

namespace twinrender {
namespace {

constexpr int resident_count = 20;
constexpr Duration onset_time = 3s;

/// The residents stand at s1, beside a healthy neighbor.
SimulatedCluster start_residents(SlowdownPolicy policy, double duration_s) {
  Scenario scenario = create_server_street({1, 1}, 200, duration_s);
  scenario.link.base_delay_ms = 6;
  scenario.client.slowdown_policy = policy;
  scenario.warmup_s = to_seconds(onset_time) + 2;
  add_players(scenario, resident_count, 0, 0);
  for (ScenarioPlayer& player : scenario.players) {
    player.taps.clear();
  }
  return start_cluster(std::move(scenario));
}

/// Stalls s1 about every 400 ms until end_time. The stalls start at 10 ms, and grow by 15 ms per second to length_max.
void degrade_host(SimulatedCluster& cluster, Duration length_max, Duration end_time) {
  SeededRandom random(1);
  cluster.advance_time(onset_time);
  while (cluster.get_time() < end_time) {
    cluster.get_site("s1-1").stall(std::min(10ms + (cluster.get_time() - onset_time) * 15 / 1000, length_max));
    cluster.advance_time(from_seconds(random.draw_uniform(0.3, 0.5)));
  }
}

Evaluation run_collapse(SlowdownPolicy policy) {
  SimulatedCluster cluster = start_residents(policy, 22);
  degrade_host(cluster, 200ms, 21s);
  EXPECT_EQ(count_served_players(cluster, "s1-1"), 0);
  cluster.run_to_end();
  return cluster.evaluate_run();
}

TEST(DegradingHosts, players_who_take_precautions_leave_a_collapsing_host_through_the_gate_before_it_freezes) {
  for (const SlowdownPolicy policy : {SlowdownPolicy::standby, SlowdownPolicy::leave}) {
    SCOPED_TRACE(static_cast<int>(policy));
    const Evaluation evaluation = run_collapse(policy);
    EXPECT_EQ(evaluation.get_figure("handover_count"), resident_count);
    EXPECT_EQ(evaluation.get_figure("frozen_handover_count"), 0);
    EXPECT_EQ(evaluation.get_figure("missed_refresh_count"), 0);
    EXPECT_EQ(evaluation.get_figure("ungated_switch_count"), 0);
  }
}

TEST(DegradingHosts, known_issue_players_leave_a_collapsing_host_before_it_freezes_by_default) {
  const Evaluation evaluation = run_collapse(ClientTuning{}.slowdown_policy);
  EXPECT_KNOWN_FAILURE(EXPECT_EQ(record_figure(evaluation, "missed_refresh_count"), 0));
}

TEST(DegradingHosts, a_standby_outlasts_the_gates_timeout_and_ends_with_a_slowdown_that_the_playout_delay_covers) {
  SimulatedCluster cluster = start_residents(SlowdownPolicy::standby, 16);
  const SimulatedEdge& neighbor = cluster.get_site("s2-1");
  degrade_host(cluster, 65ms, 12s);
  EXPECT_GE(neighbor.get_statistics().instance_count, resident_count / 2);
  cluster.advance_time(3s);
  EXPECT_EQ(neighbor.get_statistics().instance_count, 0);
  EXPECT_EQ(count_attempts(cluster, "source_returned"), neighbor.get_statistics().admitted_count);
  EXPECT_EQ(finish_run(cluster).get_figure("handover_count"), 0);
}

TEST(DegradingHosts, one_stall_causes_no_precaution) {
  SimulatedCluster cluster = start_residents(SlowdownPolicy::standby, 8);
  cluster.advance_time(onset_time);
  cluster.get_site("s1-1").stall(75ms);
  cluster.advance_time(3s);
  EXPECT_EQ(cluster.get_site("s2-1").get_statistics().admitted_count, 0);
}

}  // namespace
}  // namespace twinrender
