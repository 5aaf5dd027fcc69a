#pragma once

#include "logic/consensus/consensus_context.h"

namespace twinrender {

/// Copies entries, and a snapshot if necessary, from one peer in any role. This node must not take part in Raft
/// meanwhile. A conflicting entry is replaced only while the peer's log is more up-to-date, which proves that the
/// entry never committed.
class LogCopier {
 public:
  enum class State { running, finished, failed };

  /// The copy finishes when the log's last position is at least target.
  LogCopier(TimePoint now, ConsensusContext& context, NodeId source_id, LogPosition target);

  void handle_reply(TimePoint now, Term term, const CopyReply& reply);
  void handle_timeout(TimePoint now);
  [[nodiscard]] TimePoint get_deadline() const { return retry_time_; }
  [[nodiscard]] State get_state() const;

 private:
  void send_request(TimePoint now);
  void store_entries(const EntryBatch& batch, LogIndex commit_index);
  void store_chunk(const SnapshotChunk& chunk);

  ConsensusContext& context_;
  NodeId source_id_;
  LogPosition target_;
  /// The log equals the source's up to request_.previous_index. The nonce changes with each accepted reply.
  CopyRequest request_;
  Bytes partial_snapshot_;
  TimePoint retry_time_;
  int retry_count_ = 0;
  bool has_failed_ = false;
};

/// The reply points into context.store.
[[nodiscard]] CopyReply make_copy_reply(const ConsensusContext& context, const CopyRequest& request);

}  // namespace twinrender
