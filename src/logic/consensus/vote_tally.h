#pragma once

#include <map>

#include "logic/consensus/consensus_context.h"

namespace twinrender {

/// Counts the replies to one vote or pre-vote of this node.
///
/// Logs that diverge within their common last term are not ranked by length, since either may hold commits. A voter
/// grants its vote to another branch and describes its own. The candidate waits while such a branch may have committed.
class VoteTally {
 public:
  explicit VoteTally(const ConsensusContext& context) : context_(context) {}

  void add_reply(NodeId voter_id, VoteReply reply) { replies_[voter_id] = std::move(reply); }
  void clear_replies() { replies_.clear(); }
  /// Returns the replies and clears them if they elect this node, and otherwise returns none.
  [[nodiscard]] std::map<NodeId, VoteReply> take_winning_replies();

 private:
  [[nodiscard]] bool has_granted(NodeId id) const;
  /// True if a branch's holders, its leader and the voters whose log is unknown are a quorum.
  [[nodiscard]] bool may_other_branch_be_committed() const;

  const ConsensusContext& context_;
  std::map<NodeId, VoteReply> replies_;
};

}  // namespace twinrender
