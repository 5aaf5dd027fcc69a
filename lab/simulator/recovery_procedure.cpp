#include "simulator/recovery_procedure.h"

#include <fmt/ranges.h>

#include "logic/consensus/survivor.h"
#include "protocol/errors.h"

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

void check_recovery_verdicts(SimulatedCluster& cluster, const SimulatedLogicNode& removed_node) {
  SimulatedLogicNode* leader = cluster.find_leader();
  if (leader == nullptr) {
    return;
  }
  const LogPosition applied_position = leader->get_node().get_consensus().get_applied_position();
  std::vector<SurvivorLog> logs;
  for (const auto& node : cluster.get_logic_nodes()) {
    if ((!node->is_retired() || node.get() == &removed_node) && node->get_disk_contents() == DiskContents::own) {
      logs.push_back(describe_survivor_log(node->get_id(), LogStore(node->get_disk())));
    }
  }
  std::erase_if(logs, [&](const SurvivorLog& log) { return log.cluster_id != leader->get_status().cluster_id; });
  for (std::size_t subset = 1; subset < std::size_t{1} << logs.size(); ++subset) {
    std::vector<SurvivorLog> survivors;
    for (std::size_t index = 0; index < logs.size(); ++index) {
      if ((subset >> index & 1U) != 0 && logs[index].last_position.index != 0) {
        survivors.push_back(logs[index]);
      }
    }
    if (const LogSelection selection = survivors.empty() ? LogSelection{} : select_log(survivors);
        selection.holder_id != 0 && selection.loss_reasons.empty()) {
      const LogPosition position =
          std::ranges::find(survivors, selection.holder_id, &SurvivorLog::node_id)->last_position;
      check_invariant(position >= applied_position,
                      "a recovery from voters {} reports no loss, but ends at index={} before applied_index={}",
                      selection.intact_voter_ids, position.index, applied_position.index);
    }
  }
  cluster.get_context().trace.count_event("recovery verdicts checked");
}

}  // namespace twinrender
