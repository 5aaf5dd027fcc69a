// Messages between the members of the Raft group. Views point into the received bytes.
#pragma once

#include "logic/consensus/generation_table.h"
#include "logic/consensus/log_branches.h"

namespace twinrender {

/// Random. It ties a reply to the request of one start of a node.
using Nonce = std::uint64_t;

struct AppendRequest {
  EntryBatch batch;
  LogIndex commit_index = 0;
  /// The leader's last position, if it cannot send the entries up to batch.previous. A receiver that lacks them copies
  /// the leader's log.
  std::optional<LogPosition> copy_target;

  static void visit_fields(auto& self, auto& visit) { visit(self.batch, self.commit_index, self.copy_target); }
};

/// Asks a follower to send a learner the entries after previous_index, up to last_position. It has no reply.
struct RelayRequest {
  NodeId learner_id = 0;
  LogIndex previous_index = 0;
  LogPosition last_position;
  LogIndex commit_index = 0;
  EntryHash last_hash = 0;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.learner_id, self.previous_index, self.last_position, self.commit_index, self.last_hash);
  }
};

/// Equals the request that leader_id would have sent. The message has the leader's term, and the reply goes there.
struct RelayedAppendRequest {
  NodeId leader_id = 0;
  AppendRequest request;

  static void visit_fields(auto& self, auto& visit) { visit(self.leader_id, self.request); }
};

struct AppendReply {
  LogIndex rejected_index = 0;  ///< The request's previous index, or 0 on success.
  /// On success, the log is durable and equal to the leader's up to here. Otherwise the leader should resume here.
  LogIndex last_index = 0;
  bool can_vote = false;    ///< The sender has passed the rejoin gate of a voter.
  EntryHash last_hash = 0;  ///< The sender's, at last_index.

  static void visit_fields(auto& self, auto& visit) {
    visit(self.rejected_index, self.last_index, self.can_vote, self.last_hash);
  }
};

/// Tells a learner to pass the rejoin gate of a voter, before any commit depends on it.
struct PromotionNotice {
  static void visit_fields(auto& /*self*/, auto& /*visit*/) {}
};

/// Has no reply.
struct CommitNotice {
  LogPosition position;
  EntryHash hash = 0;

  static void visit_fields(auto& self, auto& visit) { visit(self.position, self.hash); }
};

struct VoteRequest {
  Nonce nonce = 0;
  LogPosition last_position;
  bool is_pre_vote = false;
  bool is_transfer = false;
  EntryHash last_hash = 0;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.nonce, self.last_position, self.is_pre_vote, self.is_transfer, self.last_hash);
  }
};

struct VoteReply {
  Nonce nonce = 0;
  bool is_pre_vote = false;
  bool is_granted = false;
  /// The request's last_hash. Two continuations of one memory snapshot draw the same nonce.
  EntryHash candidate_hash = 0;
  LogTail tail;  ///< Of the voter's log.

  static void visit_fields(auto& self, auto& visit) {
    visit(self.nonce, self.is_pre_vote, self.is_granted, self.candidate_hash, self.tail);
  }
};

/// Tells a voter to start an election at once.
struct TransferRequest {
  LogPosition last_position;

  static void visit_fields(auto& self, auto& visit) { visit(self.last_position); }
};

/// Identifies a node's committed entries. See ForkDetector.
struct CommitSummary {
  LogIndex commit_index = 0;
  std::vector<TermStart> term_starts;  ///< The latest ones up to commit_index.
  bool is_voter = false;               ///< In the node's own log.
  EntryHash commit_hash = 0;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.commit_index, self.term_starts, self.is_voter, self.commit_hash);
  }
};

struct PositionRequest {
  Nonce nonce = 0;
  GenerationTable known_generations;
  CommitSummary commits;
  /// The receiver must leave all earlier terms. See RejoinGate.
  Term fence_term = 0;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.nonce, self.known_generations, self.commits, self.fence_term);
  }
};

struct PositionReply {
  Nonce nonce = 0;
  LogPosition last_position;  ///< It need not be durable.
  LogIndex commit_index = 0;
  /// The voters of the committed and of the latest membership. For an empty log, the seed members.
  Membership members;
  /// The sender has passed the rejoin gate as a voter must, and takes part in Raft.
  bool has_recovered = false;
  bool is_leader = false;
  /// Differs between starts of the sender.
  std::uint32_t start_id = 0;
  /// The sender holds a committed entry that was created after it last entered the gate, so it has forgotten nothing.
  bool is_ready = false;
  /// Includes those of the request.
  GenerationTable known_generations;
  Duration request_time{};  ///< The request's PeerMessage::send_time.
  CommitSummary commits;
  /// The sender's committed entries contradict those of the request.
  bool is_forked = false;
  Duration write_latency{};  ///< Of the sender's log.
  /// The sender has a reason to think that it has forgotten entries, such as a long pause, or an empty, damaged or
  /// copied directory.
  bool is_log_suspect = false;
  /// The one of members that an uncommitted change adds or removes, or 0.
  NodeId changing_voter_id = 0;
  /// No leader has extended the log since a bootstrap, a recovery or an upgrade, so its last entry has no hash.
  bool is_founding_log = false;
  /// The sender will never acknowledge an entry in an earlier term. 0 while it stores a term.
  Term stored_term = 0;
  /// The sender started on a copy of a data directory.
  bool is_copy = false;
  /// `recover` has made the sender's cluster from the log of the requester's.
  bool is_successor = false;
  /// The sender started empty, and has not finished copying the log.
  bool is_log_incomplete = false;
  /// The sender's last entry that is both committed and durable. Zero from release 0.6.0.
  LogPosition stored_commit_position;

  /// The most up-to-date log has the highest rank.
  [[nodiscard]] std::pair<LogPosition, LogIndex> get_rank() const { return {last_position, commit_index}; }
  static void visit_fields(auto& self, auto& visit) {
    visit(self.nonce, self.last_position, self.commit_index, self.members, self.has_recovered, self.is_leader,
          self.start_id, self.is_ready, self.known_generations, self.request_time, self.commits, self.is_forked,
          self.write_latency, self.is_log_suspect, self.changing_voter_id, self.is_founding_log, self.stored_term,
          self.is_copy, self.is_successor, self.is_log_incomplete, self.stored_commit_position);
  }
};

/// From a node without a cluster id. See IdentityResolver.
struct IdentityRequest {
  Nonce nonce = 0;
  std::uint32_t start_id = 0;
  std::vector<LogIndex> hash_indexes;

  static void visit_fields(auto& self, auto& visit) { visit(self.nonce, self.start_id, self.hash_indexes); }
};

/// The hash of the state after the entry at index.
struct IndexedHash {
  LogIndex index = 0;
  std::uint64_t hash = 0;

  static void visit_fields(auto& self, auto& visit) { visit(self.index, self.hash); }
};

struct IdentityReply {
  PositionReply position;
  NodeIdentity identity;  ///< Durable.
  std::uint64_t fingerprint = 0;
  bool should_bootstrap = false;
  /// The snapshot's position, and the last position of each term after it. Only for a log without a cluster id.
  std::vector<LogPosition> term_ends;
  /// For the request's hash_indexes that such a log holds.
  std::vector<IndexedHash> state_hashes;
  Term founding_term = 0;  ///< See IncarnationFile.

  static void visit_fields(auto& self, auto& visit) {
    visit(self.position, self.identity, self.fingerprint, self.should_bootstrap, self.term_ends, self.state_hashes,
          self.founding_term);
  }
};

struct CopyRequest {
  Nonce nonce = 0;
  LogIndex previous_index = 0;
  /// The part of a snapshot that the requester already has.
  LogIndex snapshot_index = 0;
  std::uint64_t snapshot_offset = 0;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.nonce, self.previous_index, self.snapshot_index, self.snapshot_offset);
  }
};

struct SnapshotChunk {
  LogIndex snapshot_index = 0;
  std::uint64_t offset = 0;
  bool is_last = false;
  ByteView data;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.snapshot_index, self.offset, self.is_last, self.data);
  }
};

struct CopyReply {
  Nonce nonce = 0;
  LogPosition last_position;
  LogIndex commit_index = 0;
  std::variant<EntryBatch, SnapshotChunk> content;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.nonce, self.last_position, self.commit_index, self.content);
  }
};

/// Travels from a leader to a follower, to another voter, and back the same way. See SuccessorSearch.
struct RouteProbe {
  std::array<NodeId, 4> route{};
  std::uint8_t receiver_index = 0;  ///< In route.
  LogIndex timed_index = 0;         ///< 0 in a probe of RoundTripComparison.
  /// Each on its sender's monotonic clock.
  Duration leader_send_time{};
  Duration follower_send_time{};
  Duration follower_round_trip{};  ///< To the other voter.

  static void visit_fields(auto& self, auto& visit) {
    visit(self.route, self.receiver_index, self.timed_index, self.leader_send_time, self.follower_send_time,
          self.follower_round_trip);
  }
};

using PeerMessageBody = std::variant<AppendRequest, AppendReply, CommitNotice, VoteRequest, VoteReply, TransferRequest,
                                     PositionRequest, PositionReply, CopyRequest, CopyReply, RelayRequest,
                                     RelayedAppendRequest, RouteProbe, IdentityRequest, IdentityReply, PromotionNotice>;

struct PeerMessage {
  /// Lets a receiver reply whose membership does not include the sender yet.
  std::string sender_address;
  /// The sender's term. In a pre-vote, the term that the candidate proposes.
  Term term = 0;
  PeerMessageBody body;
  ClusterId cluster_id = 0;
  Duration send_time{};  ///< On the sender's monotonic clock.
  /// The sender's. Raft ignores a process whose node has since started a later one.
  Generation generation;
  /// With only the last term start. It reveals a fork before the next PositionRequest does.
  CommitSummary commits;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.sender_address, self.term, self.body, self.cluster_id, self.send_time, self.generation, self.commits);
  }
  static constexpr std::size_t fixed_field_count = 2;
};
template <>
inline constexpr Encoding message_encoding<PeerMessage> = Encoding::tagged;

/// Returns nothing if message is malformed or contradicts itself.
[[nodiscard]] std::optional<PeerMessage> decode_peer_message(ByteView message);

}  // namespace twinrender
