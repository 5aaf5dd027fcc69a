#pragma once

#include <map>

#include "logic/peer_envelope.h"

namespace twinrender {

/// Finds the newest state of this replica that a quorum of the voters has computed too. Edges get no later one.
class StateConfirmation {
 public:
  explicit StateConfirmation(NodeId own_id, SafetyRule disabled_rule = SafetyRule::none)
      : own_id_(own_id), disabled_rule_(disabled_rule) {}

  /// Call it after each entry.
  void add_own_state(Checkpoint state);
  /// Call it when a snapshot has replaced the state. It rejects the unconfirmed states before it.
  void replace_own_state(Checkpoint state);
  void add_report(NodeId peer_id, const ReplicaReport& report);
  /// Updates the two results below.
  void compare_states(const std::vector<Member>& members);

  /// Its tick is 0 before the first confirmation.
  [[nodiscard]] const Checkpoint& get_confirmed_state() const { return confirmed_state_; }
  /// Returns the last tick whose state may have been wrong although a later one is confirmed, or 0.
  [[nodiscard]] Tick get_rejected_tick() const { return rejected_tick_; }

 private:
  /// Each node's hash of one tick.
  using NodeHashes = std::map<NodeId, std::uint64_t>;

  void add_hash(NodeId node_id, Checkpoint state);

  NodeId own_id_;
  SafetyRule disabled_rule_;
  Tick own_tick_ = 0;
  std::map<Tick, NodeHashes> hashes_;  ///< Of the ticks after confirmed_state_.
  Checkpoint confirmed_state_;
  Tick rejected_tick_ = 0;
};

}  // namespace twinrender
