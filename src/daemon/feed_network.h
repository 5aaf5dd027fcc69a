#pragma once

#include "daemon/cluster_config.h"
#include "daemon/event_log.h"
#include "daemon/telemetry/telemetry_uploader.h"
#include "edge/replica/feed_client.h"
#include "runtime/tls/dialer.h"

namespace twinrender {

/// An edge's connections to its feed nodes. The first ConnectionIds are the indexes into EdgeConfig::feed_node_ids,
/// and the FeedClient's spare connections follow.
class FeedNetwork final : public MessageSender {
 public:
  FeedNetwork(LocalNode& local_node, EventLog& log) : local_node_(local_node), log_(log) {}

  void connect_to_feed_nodes(const ClusterConfig& cluster, const EdgeConfig& config, FeedClient& receiver);
  /// Call it after each FeedClient::poll().
  void follow_spare_targets();
  void send_message(ConnectionId connection_id, Bytes message) override;

  /// Requires connect_to_feed_nodes().
  [[nodiscard]] TelemetryUploader& get_uploader() { return *uploader_; }
  [[nodiscard]] std::vector<NodeId> get_connected_node_ids() const;
  /// Returns the cluster of each current target that serves another cluster than the edge's.
  [[nodiscard]] std::map<NodeId, ClusterId> list_foreign_nodes() const;

 private:
  struct Slot {
    std::optional<FeedNode> target;
    std::shared_ptr<Dialer> dialer;  ///< Null without a target.
  };

  void handle_message(ConnectionId connection_id, ByteView message);
  [[nodiscard]] Connection* find_connection(ConnectionId connection_id) const;
  bool try_send_telemetry(ConnectionId connection_id, const Bytes& message);
  void set_target(ConnectionId connection_id, const std::optional<FeedNode>& target);

  LocalNode& local_node_;
  EventLog& log_;
  FeedClient* receiver_ = nullptr;
  std::vector<Slot> slots_;
  std::unique_ptr<TelemetryUploader> uploader_;
  std::uint64_t logged_failover_count_ = 0;
};

}  // namespace twinrender
