#pragma once

#include "support/simulated_street.h"

namespace twinrender {

inline Scenario create_handover_scenario(std::size_t voter_count, double duration_s = 14) {
  Scenario scenario = create_street(3, duration_s);
  add_player(scenario, 80, 290);
  scenario.logic_voters = voter_count;
  return scenario;
}

/// Ignores the first 100 ms, in which earlier commits may still be applied.
inline bool wait_for_commits(SimulatedCluster& cluster, Duration timeout) {
  cluster.advance_time(100ms);
  const Tick tick = cluster.get_applied_tick();
  return cluster.run_until([&] { return cluster.get_applied_tick() > tick; }, timeout - 100ms);
}

/// Returns the logic nodes in the cyclic order of their ids, starting with the leader.
inline std::vector<SimulatedLogicNode*> list_nodes_from_leader(const SimulatedCluster& cluster) {
  std::vector<SimulatedLogicNode*> nodes;
  std::ranges::transform(cluster.get_logic_nodes(), std::back_inserter(nodes),
                         &std::unique_ptr<SimulatedLogicNode>::get);
  std::ranges::rotate(nodes, std::ranges::find(nodes, cluster.find_leader()));
  return nodes;
}

inline testing::AssertionResult have_promises_held_to_end(SimulatedCluster& cluster) {
  cluster.run_to_end();
  return have_promises_held(cluster.evaluate_run());
}

}  // namespace twinrender
