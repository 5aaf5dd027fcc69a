// The steps of `twinrender recover` on the data directory of one stopped node, and their effect on its next start.
#pragma once

#include "logic/consensus/log_selection.h"

namespace twinrender {

/// Each change is durable when its function returns, and an interrupted recovery can start again.
class Survivor {
 public:
  /// wait_for_completion blocks until disk completes an operation. Throws InputError if disk belongs to another node.
  Survivor(NodeId node_id, Disk& disk, std::function<DiskCompletion()> wait_for_completion);

  [[nodiscard]] SurvivorLog describe_log() const { return describe_survivor_log(node_id_, store_); }
  [[nodiscard]] const MemoryLog& get_log() const { return store_.get_log(); }
  /// Returns false while the directory is empty, or its node has not finished its first copy of a recovered log.
  [[nodiscard]] bool has_own_log() const;
  /// Marks an archived log as not intact, since its node may have acknowledged entries after it had archived it.
  void record_archive_defect();
  /// Keeps the directory from serving any cluster but fence.successor_id.
  void fence_log(const Fence& fence);
  /// Makes this fenced log the first one of its successor. All other survivors must have been fenced.
  /// configured_id is the configuration's cluster_id, or 0.
  void found_incarnation(Term founding_term, Membership members, ClusterId configured_id = 0);

 private:
  void wait_for_disk();

  NodeId node_id_;
  LogStore store_;
  std::function<DiskCompletion()> wait_for_completion_;
};

/// Returns the subdirectory in which apply_recovery_result() keeps the log that successor_id has replaced.
[[nodiscard]] std::string format_archive_name(ClusterId successor_id);
/// Precedes a node's start. Archives the files of a fenced directory, so that the node copies the successor's log.
/// Throws InputError if a recovery has concerned the directory, and configured_id is not the id that it drew.
Disk& apply_recovery_result(Disk& disk, ClusterId configured_id);
/// Throws InputError unless configured_id is cluster_id, which a recovery drew.
void check_recovered_id(ClusterId cluster_id, ClusterId configured_id);

}  // namespace twinrender
