#pragma once

#include "logic/consensus/consensus_context.h"

namespace twinrender {

/// Asks the voters for their term and last position, because this node's disk may have lost any of its promises.
/// Every entry that the node acknowledged, and every term in which it voted, is known to some other voter.
class RejoinGate {
 public:
  struct Result {
    Term term = 0;
    /// The node must hold a log that is at least this up-to-date before it takes part in Raft.
    LogPosition recovery_position;
    NodeId holder_id = 0;
    /// All other voters replied. Otherwise a majority of recovered voters did, which suffices for a learner.
    bool permits_voting = false;
  };

  RejoinGate(TimePoint now, ConsensusContext& context);

  /// Throws InputError if this node should bootstrap and the sender, also empty, has other seed members.
  void handle_reply(NodeId sender_id, Term term, const PositionReply& reply);
  void handle_timeout(TimePoint now);
  [[nodiscard]] TimePoint get_deadline() const { return next_request_time_; }

  /// A recovery position of 0 means that all voters are empty and that this node should bootstrap.
  [[nodiscard]] std::optional<Result> get_result(TimePoint now) const;
  [[nodiscard]] std::vector<NodeId> get_awaited_voter_ids() const;

 private:
  /// Returns the reply with the most up-to-date log, this node's own included.
  [[nodiscard]] const std::pair<const NodeId, PositionReply>& get_best_reply() const;
  [[nodiscard]] bool can_bootstrap() const;

  ConsensusContext& context_;
  Nonce nonce_;
  TimePoint start_time_;
  TimePoint next_request_time_;
  Term term_;
  std::map<NodeId, PositionReply> replies_;
};

[[nodiscard]] PositionReply make_position_reply(const ConsensusContext& context, Nonce nonce);

}  // namespace twinrender
