#pragma once

#include "simulator/simulated_cluster.h"

namespace twinrender {

/// Ends a fault. It has no effect on a process that another fault's end has already restarted or resumed.
using FaultEnd = std::function<void()>;

/// These start fault.action on one server now, and ignore the fault's time, duration and target.
/// restart_old_disk restores old_files.
[[nodiscard]] FaultEnd start_edge_fault(SimulatedCluster& cluster, SimulatedEdge& edge, const Fault& fault);
[[nodiscard]] FaultEnd start_logic_fault(SimulatedCluster& cluster, SimulatedLogicNode& node, FaultAction action,
                                         const SimulatedDisk::Files& old_files = {});

/// Asks each leader to add or remove member, until one accepts the request.
void request_membership(SimulatedCluster& cluster, const Member& member, bool should_include);

/// Returns the source or the destination of a player's attempt that is in phase, or null if there is none.
[[nodiscard]] SimulatedEdge* find_handover_site(SimulatedCluster& cluster, HandoverPhase phase, bool is_source);

/// Schedules the faults and node stalls of the cluster's scenario. A fault whose target does not exist yet waits for
/// it. records must live as long as the cluster.
void schedule_scenario_faults(SimulatedCluster& cluster, FaultRecordMap& records);

}  // namespace twinrender
