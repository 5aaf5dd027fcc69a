#pragma once

#include <set>

#include "logic/consensus/consensus_context.h"

namespace twinrender {

/// Copies entries, and a snapshot if necessary, from one peer in any role. This node must not take part in Raft
/// meanwhile. A conflicting entry is replaced only if the peer's log ends in a later term, which proves that the entry
/// never committed.
class LogCopier {
 public:
  enum class State { running, finished, failed };

  static constexpr Duration retry_interval_min = 60ms;

  struct Source {
    NodeId id = 0;
    LogIndex snapshot_index = 0;
    Bytes partial_snapshot;
    /// Of its snapshot, also once that is complete, since only this source retains the later entries.
    std::size_t received_size = 0;
  };

  /// What a failed copy leaves to the next, so that a slow or lossy link does not restart it forever.
  struct Progress {
    Source source;
    /// The snapshots of two peers differ, and a large one outlasts elections. So the copy returns to a former source
    /// that has sent more than the current one, as soon as that one answers.
    Source former_source;
    /// Those of the source once it has named them, since this node's log may still list a removed voter.
    Membership voters;
    Duration retry_interval = retry_interval_min;
    /// In an election, a source that has been silent for this long is presumed to be the failed leader. A live one is
    /// silent too while a chunk crosses a slow link, so the next copy waits twice the time since silence_start_time.
    Duration silence_timeout = 100ms;
    std::optional<TimePoint> silence_start_time;
  };

  /// The copy finishes when the log's last position is at least target, or when the two logs prove to be branches.
  LogCopier(TimePoint now, ConsensusContext& context, Progress& progress, NodeId source_id, LogPosition target);

  void handle_reply(TimePoint now, Term term, const CopyReply& reply);
  /// Takes every message. The copy fails if the source is silent while this node's vote or a new leader waits.
  void observe_message(TimePoint now, NodeId sender_id, const PeerMessage& message);
  void handle_timeout(TimePoint now);
  [[nodiscard]] TimePoint get_deadline() const { return retry_time_; }
  [[nodiscard]] State get_state() const;

 private:
  void select_source(NodeId source_id);
  [[nodiscard]] bool prefers_former_source() const;
  void start_request(TimePoint now);
  void send_request(TimePoint now);
  void store_entries(const EntryBatch& batch, const CopyReply& reply);
  void store_chunk(const SnapshotChunk& chunk);

  ConsensusContext& context_;
  Progress& progress_;
  LogPosition target_;
  /// The log equals the source's up to here.
  LogIndex previous_index_;
  /// Each repetition of the current request has the next nonce, so that its reply measures the round trip.
  Nonce first_nonce_ = 0;
  std::vector<TimePoint> send_times_;
  TimePoint retry_time_;
  Term start_term_;
  TimePoint source_message_time_;
  /// The nodes that have asked for a vote since the source's last message.
  std::set<NodeId> candidate_ids_;
  bool has_measured_link_ = false;
  bool has_failed_ = false;
};

}  // namespace twinrender
