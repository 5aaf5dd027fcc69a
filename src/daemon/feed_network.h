#pragma once

#include "daemon/cluster_config.h"
#include "daemon/event_log.h"
#include "edge/replica/feed_client.h"
#include "runtime/tls/dialer.h"

namespace twinrender {

/// An edge's connections to its feed nodes. A ConnectionId is an index into EdgeConfig::feed_node_ids.
class FeedNetwork final : public MessageSender {
 public:
  void connect_to_feed_nodes(const ClusterConfig& cluster, const EdgeConfig& config, LocalNode& local_node,
                             FeedClient& receiver, EventLog& log);
  void send_message(ConnectionId connection_id, Bytes message) override;
  [[nodiscard]] std::vector<NodeId> get_connected_node_ids() const;

 private:
  std::vector<std::shared_ptr<Dialer>> dialers_;
};

}  // namespace twinrender
