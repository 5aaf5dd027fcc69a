// The decisions of the modelled protocol, as functions of the state.
#pragma once

#include "quorum_model/model_state.h"

namespace twinrender::quorum_model {

/// A variant of the protocol that lacks one rule.
enum class Defect : std::uint8_t {
  none,
  majority_quorum,
  no_joint_quorum,
  removed_voter_is_passive,
  vote_without_commit_index,
  append_overwrites_branch,
  acknowledgement_without_hash,
  vote_without_hash,
  vote_is_repeated_for_another_log,
  snapshot_discards_suffix,
  longest_branch_wins,
  branches_refuse_votes,
  branches_are_merged,
  branches_by_last_entry,
  unknown_branch_leader,
  no_gate,
  gate_counts_any_quorum,
  gate_ignores_old_membership,
  gate_keeps_term,
  pre_vote_without_term,
  no_confirmation,
  recovery_without_fence,
  recovery_takes_longest_branch,
  gate_without_fence,
  removal_without_old_quorum,
  gate_omits_one_of_four,
  legacy_log_with_current_quorum,
  legacy_log_with_majority,
  growth_without_all_voters,
};

/// The logs that a candidate or a recovery knows, by node.
using ReportedLogs = std::array<EntryId, node_capacity>;

class ProtocolRules {
 public:
  ProtocolRules(const State& state, Defect defect) : state_(state), defect_(defect) {}

  [[nodiscard]] int get_quorum_size(NodeSet voters) const;
  [[nodiscard]] bool is_quorum(NodeSet nodes, NodeSet voters) const;
  /// Returns the fewest of voters that have stored any commit which may follow log.
  [[nodiscard]] int get_holder_count_min(EntryId log, NodeSet voters) const;
  /// Returns the latest voters of process, and those before an uncommitted change or else the latest again.
  [[nodiscard]] std::array<NodeSet, 2> get_memberships(const Process& process) const;
  [[nodiscard]] bool is_joint_quorum(NodeSet nodes, const Process& process) const;
  [[nodiscard]] bool can_commit(EntryId entry) const;

  [[nodiscard]] bool can_campaign(const Process& process) const;
  [[nodiscard]] bool is_log_electable(EntryId candidate_log, const Process& voter) const;
  /// Returns what the reply of voter tells the candidate: a branch, candidate_log if there is none, or absent.
  [[nodiscard]] EntryId get_reported_log(EntryId candidate_log, const Process& voter) const;
  /// Returns whether a quorum may have stored a branch that candidate lacks.
  [[nodiscard]] bool has_rival_branch(const Process& candidate, const ReportedLogs& logs) const;

  [[nodiscard]] bool supersedes(EntryId log, const Process& process) const;
  /// reply_nodes includes ready_nodes. Their logs must not supersede that of process.
  [[nodiscard]] bool can_open_gate(const Process& process, NodeSet reply_nodes, NodeSet ready_nodes) const;

 private:
  [[nodiscard]] EntryId get_branch_id(EntryId log, EntryId candidate_log) const;

  const State& state_;
  Defect defect_;
};

}  // namespace twinrender::quorum_model
