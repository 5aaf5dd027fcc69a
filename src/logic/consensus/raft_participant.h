#pragma once

#include "logic/consensus/acknowledgement_exchange.h"
#include "logic/consensus/election_timer.h"
#include "logic/consensus/raft_leader.h"
#include "logic/consensus/vote_tally.h"

namespace twinrender {

/// A node while it takes part in Raft: following, elections and, through RaftLeader, leading.
class RaftParticipant {
 public:
  /// A peer's log that this node must copy, which it can do only outside Raft.
  struct CopySource {
    NodeId id = 0;
    LogPosition target;
  };

  /// Everything in context.store must be durable. Unless can_vote, the node stops as soon as it is made a voter.
  RaftParticipant(TimePoint now, ConsensusContext& context, bool can_vote);

  void handle_message(TimePoint now, NodeId sender_id, PeerMessage& message);
  void handle_timeout(TimePoint now);
  [[nodiscard]] TimePoint get_deadline() const;
  /// Reacts to the previous calls and to the store's progress, and sends the resulting messages.
  void flush_outputs(TimePoint now);
  /// Removes the uncommitted entries that this node appended as leader after the last voter's message. No commit can
  /// depend on them, and after lost time their positions may be in use. The owner must then destroy this object.
  void discard_unconfirmed_entries();
  /// Leaves the current term, if term is later.
  void advance_term(TimePoint now, Term term);
  /// Reports that entries have taken apply_time from now on. The peers are silent while they apply the same entries.
  void record_apply_time(TimePoint now, Duration apply_time);
  void report_snapshot(TimePoint now) { core_.report_snapshot(now); }

  /// Returns nullptr unless this node leads.
  [[nodiscard]] RaftLeader* get_leader() const { return leader_.get(); }
  [[nodiscard]] NodeId get_leader_id() const { return leader_id_; }
  [[nodiscard]] const std::optional<CopySource>& get_copy_source() const { return copy_source_; }
  /// The owner must destroy this object and recover before it makes another.
  [[nodiscard]] bool must_stop() const;

 private:
  void handle_append_request(TimePoint now, NodeId sender_id, Term term, AppendRequest& request);
  /// Returns false if request diverges from the log in a way that the library would miss or resolve wrongly.
  bool check_branch(TimePoint now, NodeId sender_id, Term term, const AppendRequest& request);
  void relay_entries(NodeId leader_id, Term term, const RelayRequest& request);
  void handle_route_probe(TimePoint now, RouteProbe probe);
  void apply_commit_notice();
  void handle_vote_request(TimePoint now, NodeId sender_id, Term term, VoteRequest request);
  void handle_vote_reply(TimePoint now, NodeId sender_id, Term term, const VoteReply& reply);
  /// Passes the votes to the library once they elect this node.
  void release_votes(TimePoint now);
  void update_role(TimePoint now);
  void send_output(TimePoint now, RaftCore::Output& output);
  [[nodiscard]] Duration get_vote_latency() const;
  [[nodiscard]] bool is_voter() const;
  /// Returns how many voters come after predecessor_id and before this node, in cyclic order of id.
  [[nodiscard]] std::size_t get_succession_rank(NodeId predecessor_id) const;

  ConsensusContext& context_;
  bool can_vote_;
  Nonce vote_nonce_;
  Nonce pre_vote_nonce_;
  VoteRequest answered_request_;
  /// The last hash of the log that got this node's vote in term_.
  std::optional<EntryHash> voted_hash_;
  RaftCore core_;
  std::unique_ptr<RaftLeader> leader_;
  /// The last term in which this node found a successor. The cooldown applies only in later terms.
  Term transferred_term_ = 0;
  TimePoint search_cooldown_end_ = distant_past;
  ElectionTimer election_timer_;
  Term term_;
  VoteTally pre_votes_{context_};  ///< For the term after term_.
  VoteTally votes_{context_};
  NodeId leader_id_ = 0;
  /// The commits that the leader of term_ has announced. A notice may arrive before a relayed entry.
  NamedEntries announced_commits_;
  std::optional<CopySource> copy_source_;
  LogIndex confirmed_index_;
  AcknowledgementExchange acknowledgements_{context_};
};

}  // namespace twinrender
