#pragma once

#include "consensus/test_cluster.h"
#include "logic/consensus/survivor.h"

namespace twinrender {

struct RecoverRequest {
  /// They become the members, with the roles of their settings.
  std::vector<NodeId> node_ids;
  NodeId holder_id = 0;
  /// The power fails instead of completing this disk operation, if there are as many.
  int interrupted_operation_index = -1;
};

/// Stops the nodes, runs the steps of `twinrender recover` on their disks, and configures the result. It starts no
/// node. Returns nothing if it was interrupted.
inline std::optional<LogSelection> recover_nodes(TestCluster& cluster, RecoverRequest request) {
  struct Interruption : std::exception {};
  TimePoint now;
  std::map<NodeId, SimulatedDisk> disks;
  std::map<NodeId, Survivor> survivors;
  std::vector<SurvivorLog> logs;
  Membership members;
  for (const NodeId id : request.node_ids) {
    cluster.stop_node(id);
    SimulatedDisk& disk = disks.try_emplace(id, [&now] { return now; }, cluster.random()).first->second;
    disk.restore_files(cluster.get_node(id).disk.get_files());
    const auto wait_for_completion = [&] {
      if (request.interrupted_operation_index-- == 0) {
        throw Interruption{};
      }
      now = std::max(now, disk.get_deadline());
      return disk.take_completion().value();
    };
    logs.push_back(survivors.try_emplace(id, id, disk, wait_for_completion).first->second.describe_log());
    const Membership& seeds = cluster.get_node(id).settings.seed_members;
    const auto seed = std::ranges::find(seeds, id, &Member::id);
    members.push_back(TestCluster::make_member(id, seed == seeds.end() || seed->is_voter));
  }
  std::optional<LogSelection> selection =
      select_log(logs, request.holder_id, cluster.get_node(request.node_ids.front()).settings.cluster_id);
  const ClusterId cluster_id = cluster.random() | 1U;
  try {
    for (auto& [id, survivor] : survivors) {
      survivor.fence_log({cluster_id, selection->holder_id});
    }
    survivors.at(selection->holder_id).found_incarnation(selection->founding_term, members);
  } catch (const Interruption&) {
    selection.reset();
  }
  for (auto& [id, disk] : disks) {
    TestCluster::Node& node = cluster.get_node(id);
    disk.cut_power();
    node.disk.restore_files(disk.get_files());
    if (selection) {
      node.settings.cluster_id = cluster_id;
      node.settings.seed_members = members;
    }
  }
  return selection;
}

}  // namespace twinrender
