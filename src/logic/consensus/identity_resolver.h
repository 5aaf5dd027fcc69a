#pragma once

#include "logic/consensus/consensus_context.h"
#include "logic/consensus/history_comparison.h"

namespace twinrender {

/// Finds the cluster id of a node whose disk has none, because it is empty or has format version 1.
///
/// One voter, the founder, draws the id once all voters have replied that they have none, and their logs belong to one
/// history. Every other node copies it. An id that the configuration names needs only one holder.
/// A node that tells a new start of a peer that it has no id discards all earlier replies, so that it never adopts the
/// id of a founder that has lost its disk and draws again.
class IdentityResolver {
 public:
  struct Result {
    NodeIdentity identity;
    /// Nothing proves that the log belongs to the cluster: it is a late learner's, or its identity is damaged.
    bool must_discard_log = false;
    Term founding_term = 0;  ///< See IncarnationFile.
  };

  IdentityResolver(TimePoint now, ConsensusContext& context, const ReplicatedStateMachine& state_machine);

  /// Also answers an IdentityRequest.
  void handle_message(NodeId sender_id, const PeerMessage& message);
  void handle_timeout(TimePoint now);
  [[nodiscard]] TimePoint get_deadline() const { return next_request_time_; }

  /// Throws InputError if the cluster has an id and this node's log, unless a learner's own, took no part in the
  /// migration, or if the logs to migrate do not belong to one history.
  [[nodiscard]] std::optional<Result> resolve_identity(TimePoint now);
  [[nodiscard]] std::vector<NodeId> get_awaited_voter_ids() const;

 private:
  [[nodiscard]] IdentityReply make_reply(Nonce nonce, const std::vector<LogIndex>& hash_indexes);
  [[nodiscard]] IdentityRequest make_request() const;
  /// Returns why this voter's log cannot be migrated, once all voters have replied.
  [[nodiscard]] std::optional<std::string> find_conflict(const HistoryComparison& comparison) const;
  void discard_replies();
  void send_requests();
  /// Returns the reply with the most up-to-date log among those with cluster_id, of which there must be one.
  [[nodiscard]] const PositionReply& get_best_position(ClusterId cluster_id) const;
  [[nodiscard]] bool has_all_replies(const Membership& members) const;
  [[nodiscard]] bool has_majority(const Membership& members, ClusterId cluster_id) const;
  [[nodiscard]] bool is_established(TimePoint now, ClusterId cluster_id) const;
  /// Returns whether this node is the only voter both in its configuration and in the log of peer.
  [[nodiscard]] bool is_own_learner(const PositionReply& peer) const;
  [[nodiscard]] bool is_identity_damaged() const;
  [[nodiscard]] std::optional<ClusterId> derive_cluster_id() const;
  [[nodiscard]] bool is_founder(TimePoint now) const;
  [[nodiscard]] Result adopt_identity(const IdentityReply& reply) const;

  ConsensusContext& context_;
  const ReplicatedStateMachine& state_machine_;
  std::map<LogIndex, std::uint64_t> state_hashes_;
  TimePoint start_time_;
  TimePoint refusal_time_ = never;
  TimePoint next_request_time_;
  Nonce nonce_ = 0;
  std::map<NodeId, IdentityReply> replies_;  ///< Includes this node's own.
  std::map<NodeId, std::uint32_t> requester_start_ids_;
};

[[nodiscard]] IdentityReply make_identity_reply(const ConsensusContext& context, Nonce nonce);

}  // namespace twinrender
