#pragma once

#include "simulator/simulated_cluster.h"

namespace twinrender {

/// Submits the command of `site remove`. Requires a leader.
inline void remove_site(SimulatedCluster& cluster, const SimulatedEdge& edge) {
  SimulatedLogicNode& leader = *cluster.find_leader();
  leader.get_node().find_operator_requests()->add_command(leader.read_clock(), RemoveSiteCommand{edge.get_site().id},
                                                          never);
}

}  // namespace twinrender
