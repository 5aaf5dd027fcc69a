#pragma once

#include "logic/consensus/log_selection.h"
#include "simulator/simulated_cluster.h"

namespace twinrender {

/// Runs the steps of `twinrender recover` on the disks of survivors, which must be stopped. It gives the new cluster id
/// to their configurations and to those of the edges, and starts no node.
LogSelection recover_cluster(SimulatedCluster& cluster, std::span<SimulatedLogicNode* const> survivors);

/// Takes the verdict of `recover` on every subset of the members and removed_node, and changes nothing. Throws
/// InvariantError if one denies a loss although the chosen log lacks an entry that the leader has applied. None of
/// their disks may be old.
void check_recovery_verdicts(SimulatedCluster& cluster, const SimulatedLogicNode& removed_node);

}  // namespace twinrender
