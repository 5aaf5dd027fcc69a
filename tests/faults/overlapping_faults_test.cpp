// The simulator applies a scenario's faults as the runner does.
#include "radios/radio_fixture.h"

namespace twinrender {
namespace {

Scenario create_faulty_street(std::vector<Fault> faults) {
  Scenario scenario = create_street(2, 12);
  add_player(scenario, 0, 0);
  scenario.faults = std::move(faults);
  return scenario;
}

void run_to_time(SimulatedCluster& cluster, Duration time) {
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_time() >= time; }, 1min));
}

TEST(OverlappingFaults, a_short_fault_does_not_end_a_longer_one) {
  for (const FaultAction long_action : {FaultAction::kill, FaultAction::pause, FaultAction::restart}) {
    for (const FaultAction short_action : {FaultAction::kill, FaultAction::pause, FaultAction::restart}) {
      SCOPED_TRACE(fmt::format("{} during {}", get_enum_name(fault_action_names, short_action),
                               get_enum_name(fault_action_names, long_action)));
      SimulatedCluster cluster(create_faulty_street({{1, long_action, FaultTarget::logic_node, 0, 5},
                                                     {2, short_action, FaultTarget::logic_node, 0, 0.5}}),
                               get_tiny_game());
      run_to_time(cluster, 5s);
      EXPECT_FALSE(cluster.get_logic_nodes()[0]->is_responsive());
      run_to_time(cluster, 8s);
      EXPECT_TRUE(cluster.get_logic_nodes()[0]->is_responsive());
    }
  }
}

TEST(OverlappingFaults, a_short_throttle_does_not_end_a_longer_one) {
  SimulatedCluster cluster(create_faulty_street({{1, FaultAction::throttle_feed, FaultTarget::edge_site, 1, 5, 100},
                                                 {2, FaultAction::throttle_feed, FaultTarget::edge_site, 1, 1, 50}}),
                           get_tiny_game());
  run_to_time(cluster, 5s);
  EXPECT_TRUE(cluster.get_sites()[1]->is_feed_throttled());
  run_to_time(cluster, 7s);
  EXPECT_FALSE(cluster.get_sites()[1]->is_feed_throttled());
}

TEST(OverlappingFaults, a_short_drain_does_not_end_the_drain_of_a_restart) {
  SimulatedCluster cluster(create_faulty_street({{1, FaultAction::kill, FaultTarget::edge_site, 1, 5},
                                                 {2, FaultAction::drain, FaultTarget::edge_site, 0, 1},
                                                 {2.5, FaultAction::restart, FaultTarget::edge_site, 0, 1}}),
                           get_tiny_game());
  run_to_time(cluster, 5s);
  EXPECT_TRUE(cluster.get_sites()[0]->get_statistics().is_draining);
}

TEST(SimulatedOutage, includes_the_isolation_of_a_single_voter) {
  Scenario scenario = create_faulty_street({{2, FaultAction::isolate, FaultTarget::logic_node, 0, 4}});
  scenario.logic_voters = 1;
  const Evaluation evaluation = run_scenario(scenario);
  EXPECT_TRUE(have_promises_held(evaluation));
  EXPECT_GE(evaluation.get_figure("outage_gap_count"), 1);
}

}  // namespace
}  // namespace twinrender
