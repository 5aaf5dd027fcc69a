#pragma once

#include "logic/consensus/log_store.h"
#include "logic/consensus/peer_messages.h"

// NOLINTBEGIN(readability-identifier-naming): libraft names these.
struct raft;
struct raft_event;
struct raft_message;
// NOLINTEND(readability-identifier-naming)

namespace twinrender {

/// The only user of libraft. It passes events to raft_step(), and writes the resulting term, entries and commit index
/// to the store. The library sees no entry data apart from memberships, and never installs a snapshot.
/// It counts majorities, so the caller decides when a candidate has won and what a leader has committed.
class RaftCore {
 public:
  enum class Role { follower, candidate, leader };

  /// Entries after previous_index, up to last_index, that the caller should send.
  struct Replication {
    LogIndex previous_index = 0;
    LogIndex last_index = 0;
    /// The peer needs entries up to previous_index that the log no longer has.
    bool requires_copy = false;
  };
  /// Nonces and hashes are not set.
  struct Output {
    NodeId peer_id = 0;
    Term term = 0;
    std::variant<Replication, AppendReply, VoteRequest, VoteReply> body;
  };

  /// A leader steps down if no majority has replied between two calls of send_heartbeats() this far apart.
  static constexpr Duration quorum_timeout = 100ms;

  /// Everything in store must be durable. A sole voter becomes leader at once, in the store's term.
  RaftCore(TimePoint now, NodeId node_id, std::uint32_t random_seed, LogStore& store);
  ~RaftCore();

  void receive_message(TimePoint now, NodeId sender_id, Term term, const AppendRequest& request);
  void receive_message(TimePoint now, NodeId sender_id, Term term, const AppendReply& reply);
  /// The caller, not the library, decides whether to ignore a request while the current leader is alive.
  void receive_message(TimePoint now, NodeId sender_id, Term term, const VoteRequest& request);
  void receive_message(TimePoint now, NodeId sender_id, Term term, const VoteReply& reply);
  void receive_message(TimePoint now, NodeId sender_id, Term term, const TransferRequest& request);

  /// Becomes a follower in term, which must be later than the store's, without voting in it.
  void advance_term(TimePoint now, Term term);
  /// Starts with a pre-vote. Only for a voter that does not lead and whose log is durable.
  void start_election(TimePoint now);
  /// Only for a leader. A peer that has not replied since the previous call gets its unacknowledged entries again.
  void send_heartbeats(TimePoint now, bool should_check_quorum);
  /// Only for a leader. A membership requires that the previous one has committed.
  void submit_entry(TimePoint now, EntryKind kind, ByteView data);
  /// Only for a leader whose term has no entry yet.
  void submit_barrier(TimePoint now);
  /// Tells the library about the store's durable index and committed membership.
  void report_store_progress(TimePoint now);
  /// Tells the library that the store has compacted its own log.
  void report_snapshot(TimePoint now);

  [[nodiscard]] std::vector<Output> take_outputs();
  [[nodiscard]] Role get_role() const;
  /// Only for a leader. Returns 0 for an unknown peer.
  [[nodiscard]] LogIndex get_match_index(NodeId peer_id) const;

 private:
  struct Closer {
    void operator()(raft* core) const;
  };

  /// data describes the entries that event adds, from first_index on.
  void step(TimePoint now, raft_event event, LogIndex first_index = 0, std::span<const EntryView> data = {});
  void receive(TimePoint now, NodeId sender_id, raft_message message, const EntryBatch& batch = {});
  void report_membership(TimePoint now, const IndexedMembership& membership);
  void queue_output(const raft_message& message);
  [[nodiscard]] Bytes encode_barrier(TimePoint now) const;

  LogStore& store_;
  TimePoint start_time_;
  std::uint32_t random_seed_;
  std::unique_ptr<raft, Closer> raft_;
  std::vector<Output> outputs_;
};

}  // namespace twinrender
