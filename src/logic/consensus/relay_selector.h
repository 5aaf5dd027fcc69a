#pragma once

#include <map>

#include "logic/consensus/raft_core.h"

namespace twinrender {

/// Chooses, for a leader, the follower that sends each learner its entries. The leader's egress then depends only on
/// the number of voters. A wrong choice costs time and never safety.
class RelaySelector {
 public:
  RelaySelector(NodeId leader_id, const MemoryLog& log, const RaftCore& core)
      : leader_id_(leader_id), log_(log), core_(core) {}

  /// Returns 0 if the leader must send to peer_id itself.
  [[nodiscard]] NodeId select_relay(TimePoint now, NodeId peer_id);
  /// Reports that peer_id has accepted an AppendRequest.
  void confirm_route(TimePoint now, NodeId peer_id);

 private:
  struct Route {
    TimePoint confirmation_time;
    TimePoint failure_time;
    /// Rotates the learner through the followers and the leader.
    std::size_t failure_count = 0;
  };

  [[nodiscard]] std::size_t update_failure_count(TimePoint now, NodeId learner_id);
  [[nodiscard]] bool is_current(NodeId follower_id) const;

  NodeId leader_id_;
  const MemoryLog& log_;
  const RaftCore& core_;
  std::map<NodeId, Route> routes_;
};

}  // namespace twinrender
