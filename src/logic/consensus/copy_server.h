#pragma once

#include <map>

#include "logic/consensus/log_store.h"
#include "logic/consensus/peer_messages.h"

namespace twinrender {

/// Bounds the memory that a dead or slow peer can occupy. Both limits grow with the snapshot's size.
struct RetentionLimits {
  std::size_t retained_size = std::size_t{1} << 30U;
  Duration idle_timeout = 30s;
  /// A peer requests nothing while it stores and loads the snapshot. Loading takes about 7 ns per byte.
  Duration load_time_per_byte = 100ns;
};

/// Answers copy requests. It retains the snapshot that a peer is copying and the entries after it, since a copy that
/// takes longer than the snapshot interval could otherwise never finish.
class CopyServer {
 public:
  explicit CopyServer(const LogStore& store, RetentionLimits limits = {}) : store_(store), limits_(limits) {}

  /// The reply is valid until the next change to the store or call to this object.
  [[nodiscard]] CopyReply serve_request(TimePoint now, NodeId requester_id, const CopyRequest& request);
  /// A peer ends its copy behind the log, and gets the rest through Raft. Those entries remain until it has caught up.
  void record_replication(TimePoint now, NodeId peer_id, LogIndex match_index);
  /// Forgets the copies that are idle or retain too much. Returns the index after which the others need every entry,
  /// or snapshot_index if that is lower.
  [[nodiscard]] LogIndex update_retained_index(TimePoint now, LogIndex snapshot_index);

 private:
  struct Copy {
    TimePoint request_time;
    /// The requester needs the entries after it.
    LogIndex retained_index = 0;
    ByteRope snapshot;  ///< At retained_index, or empty once the requester asks for entries.
  };

  const LogStore& store_;
  RetentionLimits limits_;
  std::map<NodeId, Copy> copies_;
  Bytes chunk_;  ///< The data of the last reply.
};

}  // namespace twinrender
