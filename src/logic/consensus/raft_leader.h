#pragma once

#include "logic/consensus/consensus_context.h"
#include "logic/consensus/raft_core.h"
#include "logic/consensus/relay_selector.h"
#include "logic/consensus/round_trip_comparison.h"
#include "logic/consensus/successor_search.h"

namespace twinrender {

/// One term of leadership: replication, commits, membership changes and leadership transfer.
class RaftLeader {
 public:
  /// Appends a barrier, unless the library has done so.
  RaftLeader(TimePoint now, ConsensusContext& context, RaftCore& core);

  void handle_reply(TimePoint now, NodeId sender_id, Term term, AppendReply reply);
  void handle_timeout(TimePoint now);
  [[nodiscard]] TimePoint get_deadline() const;

  /// The voters may be busy until end_time, so their silence before it does not end this term.
  void expect_silence_until(TimePoint end_time) { silence_end_time_ = std::max(silence_end_time_, end_time); }

  void send_entries(TimePoint now, NodeId peer_id, RaftCore::Replication replication);
  /// Call it after a series of send_entries(), so that a follower receives each entry before it must relay it.
  void send_relay_requests();
  /// Commits the entries that a quorum has stored.
  void advance_commit_index();
  /// Sends the voter that an uncommitted change removes the entries that a quorum of the remaining voters has stored.
  /// It counts among the old voters, and the library sends it nothing. It gets no later entry, since it cannot
  /// campaign.
  void replicate_removal();
  /// Tells all peers the commit index if it has risen.
  void send_commit_notices();
  /// Transfers leadership if commits are slow and a follower could do better. Returns true if it has found one.
  /// While is_in_cooldown, only RoundTripComparison counts, whose required gain rules out circular transfers.
  bool search_successor(TimePoint now, bool is_in_cooldown);
  /// Transfers leadership if this node's disk is blocked and the others commit without it.
  void yield_if_disk_blocked(TimePoint now);
  void record_route(TimePoint now, const RouteProbe& probe);

  /// Returns the index of this term's barrier.
  [[nodiscard]] LogIndex get_first_index() const { return first_index_; }
  /// See ConsensusStatus::is_membership_settled.
  [[nodiscard]] bool is_membership_settled() const;
  /// See ConsensusStatus::outdated_voter_id.
  [[nodiscard]] NodeId find_outdated_voter() const;
  bool submit_entry(TimePoint now, EntryKind kind, ByteView data);
  std::optional<std::string> add_member(TimePoint now, const Member& member);
  std::optional<std::string> remove_member(TimePoint now, NodeId id);
  /// See Consensus::transfer_leadership().
  void transfer_leadership(TimePoint now, NodeId transferee_id = 0);

 private:
  void step_down(TimePoint now) { core_.advance_term(now, context_.store.get_term() + 1); }
  void handle_removed_voter_reply(TimePoint now, NodeId sender_id, const AppendReply& reply);
  /// Without new entries up to last_index, it is a heartbeat.
  void send_to_removed_voter(NodeId id, LogIndex last_index);
  /// Returns whether the sender has entries that this node has forgotten, so that it was rolled back or cloned.
  [[nodiscard]] bool reveals_rollback(const AppendReply& reply) const;
  [[nodiscard]] LogIndex get_stored_index(NodeId id) const;
  [[nodiscard]] bool is_responsive(TimePoint now, NodeId id) const;
  [[nodiscard]] bool has_pending_membership() const;
  std::optional<std::string> promote_member(TimePoint now, const Member& member);
  std::optional<std::string> submit_membership(TimePoint now, const Membership& members);
  /// round_trip is that to the transferee, if the link is known to be slow.
  void start_transfer(TimePoint now, NodeId transferee_id, Duration round_trip = {});
  void send_transfer_request(TimePoint now);

  ConsensusContext& context_;
  RaftCore& core_;
  TimePoint start_time_;
  TimePoint quorum_check_time_;
  TimePoint heartbeat_time_;
  /// The last check that found replies of a quorum since the previous such check.
  TimePoint quorum_contact_time_;
  TimePoint silence_end_time_ = distant_past;
  std::map<NodeId, TimePoint> reply_times_;
  std::map<NodeId, bool> can_peer_vote_;  ///< From each peer's last reply.
  /// The last entry sent to each peer since it last rejected a request.
  std::map<NodeId, LogIndex> sent_indexes_;
  RelaySelector relay_selector_;
  SuccessorSearch successor_search_;
  RoundTripComparison round_trip_comparison_;
  std::vector<std::pair<NodeId, RelayRequest>> relay_requests_;
  /// The last entries that the voter of an uncommitted removal has been sent and has stored.
  LogIndex removed_voter_sent_index_ = 0;
  LogIndex removed_voter_stored_index_ = 0;
  LogIndex first_index_ = 0;
  LogIndex announced_commit_index_;
  /// The committed membership's index, and the first entry that was appended after its commit. That entry's record
  /// holds the commit index on every node.
  LogIndex membership_index_ = 0;
  LogIndex settling_index_ = 0;
  NodeId transferee_id_ = 0;
  TimePoint transfer_deadline_ = distant_past;
  TimePoint next_yield_time_ = distant_past;
};

}  // namespace twinrender
