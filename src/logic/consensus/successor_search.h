#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <set>

#include "logic/consensus/consensus_context.h"
#include "logic/consensus/raft_core.h"

namespace twinrender {

/// Finds a better leader when the only quorum that this one reaches includes a slow voter, which may be itself.
/// A silent voter may be dead, and an election would then need the slow one. So a follower qualifies only once probes
/// have shown that it reaches a quorum without it. A wrong choice costs time and never safety.
class SuccessorSearch {
 public:
  SuccessorSearch(ConsensusContext& context, const RaftCore& core) : context_(context), core_(core) {}

  /// Sends probes while commits are slow. Returns the successor, or 0.
  [[nodiscard]] NodeId poll(TimePoint now, absl::FunctionRef<bool(NodeId)> is_responsive);
  /// Takes a probe that has completed its route.
  void record_route(const RouteProbe& probe);
  /// Returns true if poll() has found a commit slow within the last second.
  [[nodiscard]] bool is_commit_slow(TimePoint now) const { return now < slow_commit_end_; }

 private:
  [[nodiscard]] bool has_stored_entry(NodeId id) const;

  ConsensusContext& context_;
  const RaftCore& core_;
  /// The entry whose commit is being timed.
  LogIndex timed_index_ = 0;
  TimePoint next_probe_time_;
  TimePoint slow_commit_end_ = distant_past;
  /// The voters that each follower has reached since timed_index_ was set.
  std::map<NodeId, std::set<NodeId>> reached_ids_;
};

}  // namespace twinrender
