#include "simulator/recovery_procedure.h"

#include <fmt/ranges.h>

#include "logic/consensus/survivor.h"

namespace twinrender {

LogSelection recover_cluster(SimulatedCluster& cluster, std::span<SimulatedLogicNode* const> survivors) {
  SimulationContext& context = cluster.get_context();
  // The command's disk operations take no virtual time.
  TimePoint now;
  std::map<NodeId, SimulatedDisk> disks;
  std::map<NodeId, Survivor> directories;
  std::vector<SurvivorLog> logs;
  for (SimulatedLogicNode* node : survivors) {
    const NodeId id = node->get_id();
    SimulatedDisk& disk = disks.try_emplace(id, [&now] { return now; }, context.random()).first->second;
    disk.restore_files(node->get_disk().get_files());
    const auto wait_for_completion = [&now, &disk] {
      now = std::max(now, disk.get_deadline());
      return disk.take_completion().value();
    };
    logs.push_back(directories.try_emplace(id, id, disk, wait_for_completion).first->second.describe_log());
  }
  LogSelection selection = select_log(logs);
  const ClusterId cluster_id = context.random() | 1U;
  for (auto& [id, directory] : directories) {
    directory.fence_log({cluster_id, selection.holder_id});
  }
  directories.at(selection.holder_id).found_incarnation(selection.founding_term, cluster.get_members());
  cluster.record_recovery(cluster_id, selection.founding_term, selection.holder_id);
  for (SimulatedLogicNode* node : survivors) {
    node->replace_disk(disks.at(node->get_id()).get_files());
    node->set_cluster_id(cluster_id);
  }
  context.trace.log("the cluster is recovered from holder_id={} with loss_reasons={}", selection.holder_id,
                    selection.loss_reasons);
  return selection;
}

}  // namespace twinrender
