#include "logic/consensus/vote_tally.h"

#include <set>
#include <utility>

namespace twinrender {

std::map<NodeId, VoteReply> VoteTally::take_winning_replies() {
  if (replies_.empty() || !context_.has_joint_quorum([this](NodeId id) { return has_granted(id); }) ||
      (context_.is_enabled(SafetyRule::branches) && may_other_branch_be_committed())) {
    return {};
  }
  return std::exchange(replies_, {});
}

bool VoteTally::has_granted(NodeId id) const {
  return id == context_.settings.node_id || (replies_.contains(id) && replies_.at(id).is_granted);
}

bool VoteTally::may_other_branch_be_committed() const {
  const MemoryLog& log = context_.log;
  // A branch is identified by its first entry that this log lacks.
  std::map<std::pair<LogIndex, EntryHash>, std::set<NodeId>> holder_ids;
  std::set<NodeId> known_ids{context_.settings.node_id};
  for (const auto& [id, reply] : replies_) {
    const bool has_same_term = reply.tail.last_position.term == log.get_last_position().term;
    if (reply.is_granted || has_same_term) {
      known_ids.insert(id);
    }
    const std::optional<LogIndex> index = has_same_term ? find_divergence(log, reply.tail) : std::nullopt;
    if (index == reply.tail.get_commit_index() ||
        (has_same_term && reply.tail.get_commit_index() > log.get_last_index())) {
      // The voter has committed an entry that this log lacks.
      return true;
    }
    if (index && *index > log.get_commit_index()) {
      holder_ids[{*index, reply.tail.get_hash(*index)}].insert(id);
    }
  }
  // The leader may have forgotten the branch that it stored.
  const NodeId leader_id = log.get_link(log.get_last_index()).leader_id;
  return std::ranges::any_of(holder_ids, [&](const auto& branch) {
    return context_.has_quorum(log.get_membership_at(branch.first.first - 1).members, [&](NodeId id) {
      return id == leader_id || branch.second.contains(id) || !known_ids.contains(id);
    });
  });
}

}  // namespace twinrender
