#include "quorum_model/protocol_rules.h"

#include <algorithm>
#include <bit>

namespace twinrender::quorum_model {
namespace {

int count_voters(NodeSet nodes, NodeSet voters) {
  return std::popcount(static_cast<NodeSet>(nodes & voters));
}

}  // namespace

int ProtocolRules::get_quorum_size(NodeSet voters) const {
  const int voter_count = std::popcount(voters);
  return voter_count <= 3 || defect_ == Defect::majority_quorum ? voter_count / 2 + 1 : (voter_count + 3) / 2;
}

bool ProtocolRules::is_quorum(NodeSet nodes, NodeSet voters) const {
  return count_voters(nodes, voters) >= get_quorum_size(voters);
}

int ProtocolRules::get_holder_count_min(EntryId log, NodeSet voters) const {
  if (!state_.is_legacy_entry(log) || defect_ == Defect::legacy_log_with_current_quorum) {
    return get_quorum_size(voters);
  }
  return (std::popcount(voters) + (defect_ == Defect::legacy_log_with_majority ? 2 : 1)) / 2;
}

std::array<NodeSet, 2> ProtocolRules::get_memberships(const Process& process) const {
  const EntryId change = state_.get_membership_entry(process.last_entry);
  const bool is_settled = state_.is_prefix(change, process.committed_entry) || defect_ == Defect::no_joint_quorum;
  return {state_.entries[change].voters, state_.entries[is_settled ? change : state_.entries[change].parent].voters};
}

bool ProtocolRules::is_joint_quorum(NodeSet nodes, const Process& process) const {
  return std::ranges::all_of(get_memberships(process), [&](NodeSet voters) { return is_quorum(nodes, voters); });
}

bool ProtocolRules::can_commit(EntryId entry) const {
  const EntryId change = state_.get_membership_entry(entry);
  const Entry& changed = state_.entries[change];
  if (state_.is_legacy_entry(entry)) {
    return 2 * count_voters(state_.entries[entry].acknowledgers, changed.voters) > std::popcount(changed.voters);
  }
  // Release 0.6.0 has this rule, and only with it does a repeated vote lose entries.
  const bool is_inherited_removal =
      (defect_ == Defect::removal_without_old_quorum || defect_ == Defect::vote_is_repeated_for_another_log) &&
      changed.term < state_.entries[entry].term && (changed.voters & ~state_.entries[changed.parent].voters) == 0;
  const EntryId committed_entry = changed.is_committed || is_inherited_removal ? change : 0;
  return is_joint_quorum(state_.entries[entry].acknowledgers,
                         {.last_entry = entry, .committed_entry = committed_entry});
}

bool ProtocolRules::can_campaign(const Process& process) const {
  const auto [latest_voters, previous_voters] = get_memberships(process);
  const NodeSet voters = defect_ == Defect::removed_voter_is_passive ? latest_voters : latest_voters | previous_voters;
  return process.role != Role::gate && (voters & get_node_bit(process.node)) != 0;
}

bool ProtocolRules::is_log_electable(EntryId candidate_log, const Process& voter) const {
  if (state_.are_branches(candidate_log, voter.last_entry) && defect_ != Defect::longest_branch_wins) {
    return defect_ != Defect::branches_refuse_votes;
  }
  const Entry& candidate = state_.entries[candidate_log];
  const Entry& own = state_.entries[voter.last_entry];
  return std::pair(candidate.term, candidate.index) >= std::pair(own.term, own.index);
}

EntryId ProtocolRules::get_reported_log(EntryId candidate_log, const Process& voter) const {
  if (state_.are_branches(candidate_log, voter.last_entry)) {
    return voter.last_entry;
  }
  return is_log_electable(candidate_log, voter) || state_.is_prefix(candidate_log, voter.last_entry) ? candidate_log
                                                                                                     : absent;
}

EntryId ProtocolRules::get_branch_id(EntryId log, EntryId candidate_log) const {
  if (defect_ == Defect::branches_are_merged) {
    return 0;
  }
  return defect_ == Defect::branches_by_last_entry ? log : state_.get_first_divergent_entry(log, candidate_log);
}

bool ProtocolRules::has_rival_branch(const Process& candidate, const ReportedLogs& logs) const {
  if (defect_ == Defect::longest_branch_wins) {
    return false;
  }
  const EntryId own_log = candidate.last_entry;
  NodeSet unknown_nodes = 0;
  std::array<NodeSet, entry_capacity> holders{};
  for (int node = 0; node < node_capacity; ++node) {
    if (logs[node] == absent) {
      unknown_nodes |= node == candidate.node ? 0 : get_node_bit(node);
    } else if (state_.are_branches(logs[node], own_log)) {
      holders[get_branch_id(logs[node], own_log)] |= get_node_bit(node);
    }
  }
  return std::ranges::any_of(logs, [&](EntryId log) {
    if (log == absent || !state_.are_branches(log, own_log)) {
      return false;
    }
    const Entry& first = state_.entries[state_.get_first_divergent_entry(log, own_log)];
    const NodeSet voters = state_.entries[first.parent].voters;
    const NodeSet nodes = holders[get_branch_id(log, own_log)] | unknown_nodes;
    const int holder_count = defect_ == Defect::unknown_branch_leader
                                 ? count_voters(nodes, voters) + 1
                                 : count_voters(nodes | state_.entries[log].leader, voters);
    return first.index > state_.entries[candidate.committed_entry].index && holder_count >= get_quorum_size(voters);
  });
}

bool ProtocolRules::supersedes(EntryId log, const Process& process) const {
  const bool has_later_term = state_.entries[log].term > state_.entries[process.last_entry].term;
  return log != process.last_entry &&
         state_.is_prefix(has_later_term ? process.committed_entry : process.last_entry, log);
}

bool ProtocolRules::can_open_gate(const Process& process, NodeSet reply_nodes, NodeSet ready_nodes) const {
  const auto has_enough_replies = [&](NodeSet voters) {
    const int voter_count = std::popcount(voters);
    const int quorum_size = get_quorum_size(voters);
    // Beside a silent voter and two old disks, a holder of every commit must remain.
    const bool can_omit_voter =
        get_holder_count_min(process.last_entry, voters) > (defect_ == Defect::gate_omits_one_of_four ? 2 : 3);
    const int reply_count_min =
        defect_ == Defect::gate_counts_any_quorum ? quorum_size : voter_count - (can_omit_voter ? 1 : 0);
    return count_voters(ready_nodes, voters) > voter_count - quorum_size ||
           count_voters(reply_nodes | get_node_bit(process.node), voters) >= reply_count_min;
  };
  const auto [latest_voters, previous_voters] = get_memberships(process);
  return has_enough_replies(latest_voters) &&
         (defect_ == Defect::gate_ignores_old_membership || has_enough_replies(previous_voters));
}

}  // namespace twinrender::quorum_model
