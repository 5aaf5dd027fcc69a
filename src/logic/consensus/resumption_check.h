#pragma once

#include "logic/consensus/consensus_context.h"

namespace twinrender {

/// A start or a short pause may hide a return to a memory snapshot. Until this node has every commit that the other
/// voters and the edges report, it must neither lead nor elect a leader that lacks one. Without such a return, Raft
/// elects no such leader anyway. Unlike RejoinGate, the check awaits silent nodes only until a timeout. It matters only
/// beyond the one rollback that four or more voters tolerate.
class ResumptionCheck {
 public:
  explicit ResumptionCheck(TimePoint now) : start_time_(now) {}

  void handle_reply(NodeId sender_id, const PositionReply& reply);
  /// Updates the results below, which require one such call.
  void evaluate_reports(TimePoint now, const ConsensusContext& context, const ReplicatedStateMachine& state_machine);

  [[nodiscard]] bool is_waiting() const { return is_waiting_; }
  [[nodiscard]] bool have_all_voters_replied() const { return silent_voter_ids_.empty(); }
  /// Returns whether a node whose log ends at last_position may lead.
  [[nodiscard]] bool permits_leader(LogPosition last_position) const;
  /// Returns the voters that have not replied, if an edge has reported a commit after last_position.
  [[nodiscard]] std::vector<NodeId> list_awaited_voters(LogPosition last_position) const;

 private:
  TimePoint start_time_;
  std::map<NodeId, LogIndex> commit_indexes_;  ///< From the replies to requests since start_time_.
  bool is_waiting_ = true;
  std::vector<NodeId> silent_voter_ids_;
  LogIndex voter_commit_index_ = 0;
  LogPosition edge_position_;
};

}  // namespace twinrender
