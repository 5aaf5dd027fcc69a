#pragma once

#include <map>

#include "logic/consensus/log_store.h"
#include "logic/consensus/peer_messages.h"

namespace twinrender {

/// Answers copy requests. It retains the snapshot that a peer is copying and the entries after it, since a copy that
/// takes longer than the snapshot interval could otherwise never finish.
class CopyServer {
 public:
  explicit CopyServer(const LogStore& store) : store_(store) {}

  /// The reply is valid until the next change to the store or call to this object.
  [[nodiscard]] CopyReply serve_request(TimePoint now, NodeId requester_id, const CopyRequest& request);
  /// Forgets the copies that are idle or retain too much. Returns the index after which the others need every entry,
  /// or snapshot_index if that is lower.
  [[nodiscard]] LogIndex update_retained_index(TimePoint now, LogIndex snapshot_index);

 private:
  struct Copy {
    TimePoint request_time;
    /// The requester needs the entries after it.
    LogIndex retained_index = 0;
    std::shared_ptr<const Bytes> snapshot;  ///< At retained_index, or null once the requester asks for entries.
  };

  const LogStore& store_;
  std::map<NodeId, Copy> copies_;
};

}  // namespace twinrender
