// An operator's procedures, as docs/operations.md describes them. Each waits for as long as faults hold it up.
#pragma once

#include "simulator/simulated_cluster.h"

namespace twinrender {

/// A step is called every millisecond until it returns true.
using Step = std::function<bool()>;
using Procedure = std::vector<Step>;

/// Runs the steps of procedure in order, while the cluster's time advances.
void start_procedure(SimulatedCluster& cluster, Procedure procedure);
/// Advances the cluster's time until procedure has finished. Returns false if it has not after timeout.
[[nodiscard]] bool run_procedure(SimulatedCluster& cluster, Procedure procedure, Duration timeout = 30s);

[[nodiscard]] Step create_action_step(std::function<void()> action);
[[nodiscard]] Step create_delay_step(SimulatedCluster& cluster, Duration delay);
void append_steps(Procedure& procedure, Procedure steps);

/// Adds a voter with a new id and an empty disk, then removes old_voter and switches it off. It ends when every running
/// edge has received a later tick, and so the new membership.
[[nodiscard]] Procedure replace_voter(SimulatedCluster& cluster, SimulatedLogicNode& old_voter);

/// Installs game on the logic nodes and restarts one at a time, learners first. It ends when the new rules are active.
[[nodiscard]] Procedure roll_out_rules(SimulatedCluster& cluster, const Game& game);

/// Each asks the leader, and asks again if that node stops.
[[nodiscard]] Step create_backup_step(SimulatedCluster& cluster, std::shared_ptr<Backup> backup);
/// It also saves the replaced world, and checks its tick.
[[nodiscard]] Procedure restore_backup(SimulatedCluster& cluster, std::shared_ptr<const Backup> backup);

/// The operator stops all requests at some time after a step has started, and later runs the command again.
struct Abandonment {
  std::size_t step_index = 0;
  Duration delay{};
  /// Runs when the requests stop. Returns for how long they do.
  std::function<Duration()> start_absence;
};

/// Throws InvariantError if the world or the membership is replaced after 2 s of that absence without an outage.
[[nodiscard]] Step abandon_procedure(SimulatedCluster& cluster, Procedure procedure, Abandonment abandonment);

/// The disks of all logic nodes, by node id, and a tick that they hold.
struct TierCopy {
  std::map<NodeId, SimulatedDisk::Files> disks;
  Tick tick = 0;
  Tick tick_max = 0;  ///< Of all entries on the disks, also uncommitted ones.
};

/// Stops the logic tier, copies every disk and starts the tier again.
[[nodiscard]] TierCopy take_cold_copy(SimulatedCluster& cluster);
/// Stops the logic tier and replaces every disk. The nodes start after downtime.
void replace_disks(SimulatedCluster& cluster, const TierCopy& copy, Duration downtime);
/// The same, followed by recover_cluster().
void restore_disks(SimulatedCluster& cluster, const TierCopy& copy, Duration downtime);

}  // namespace twinrender
