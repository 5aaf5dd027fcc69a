#pragma once

#include <map>

#include "logic/consensus/consensus.h"
#include "protocol/feed_messages.h"

namespace twinrender {

/// Keeps a sole voter with an old disk, and its learners, from serving an edge that has received lost commits. After
/// `recover`, those commits belong to another cluster id.
class LostCommitDetector {
 public:
  explicit LostCommitDetector(const ConsensusSettings& settings) : node_id_(settings.node_id) {}

  /// Returns false if the request must have no effect, because the log lacks what the edge has received.
  [[nodiscard]] bool admit_request(TimePoint now, ConnectionId connection_id, const FeedRequest& request,
                                   const Consensus& consensus);
  /// Call it before consensus handles a message from a peer of the same history. Throws InputError if the peer's log
  /// shows that another data directory has replaced this sole voter's. That one may still lead, and no quorum stops it.
  void check_peer_log(NodeId sender_id, ByteView encoding, const Consensus& consensus) const;
  void handle_disconnect(ConnectionId connection_id) { connections_.erase(connection_id); }
  [[nodiscard]] std::size_t get_refused_edge_count() const { return refused_edges_.size(); }

 private:
  struct Connection {
    /// An earlier position of the edge. A learner may always lag behind the newest, if another node feeds the edge.
    TaggedPosition awaited_position;
    bool is_admitted = false;
  };

  NodeId node_id_;
  std::map<ConnectionId, Connection> connections_;
  std::map<BootId, TimePoint> refused_edges_;  ///< With the time of the last request.
};

}  // namespace twinrender
