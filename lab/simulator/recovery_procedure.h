#pragma once

#include "logic/consensus/log_selection.h"
#include "simulator/simulated_cluster.h"

namespace twinrender {

/// Runs the steps of `twinrender recover` on the disks of survivors, which must be stopped. It gives the new cluster id
/// to their configurations and to those of the edges, and starts no node.
LogSelection recover_cluster(SimulatedCluster& cluster, std::span<SimulatedLogicNode* const> survivors);

}  // namespace twinrender
