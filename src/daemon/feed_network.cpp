#include "daemon/feed_network.h"

namespace twinrender {

using Clock = std::chrono::steady_clock;

void FeedNetwork::connect_to_feed_nodes(const ClusterConfig& cluster, const EdgeConfig& config, LocalNode& local_node,
                                        FeedClient& receiver, EventLog& log) {
  for (const NodeId node_id : config.feed_node_ids) {
    const ConnectionId index = dialers_.size();
    const std::string& address = cluster.get_logic_node(node_id).address;
    Dialer::Callbacks callbacks{
        .handle_open =
            [&receiver, &log, index, node_id](Connection&) {
              log.log_event("feed_node_connected", {{"node_id", node_id}});
              receiver.handle_connect(Clock::now(), index);
            },
        .handle_message = [&receiver,
                           index](ByteView message) { receiver.handle_message(Clock::now(), index, message); },
        .handle_close = [&receiver, index](Connection&) { receiver.handle_disconnect(Clock::now(), index); },
        .handle_failure =
            [&log, node_id, address](const std::string& reason) {
              log.log_event("feed_node_unreachable", {{"node_id", node_id}, {"address", address}, {"cause", reason}});
            }};
    dialers_.emplace_back(std::make_shared<Dialer>(local_node, node_id, address, std::move(callbacks)))->start();
  }
}

void FeedNetwork::send_message(ConnectionId connection_id, Bytes message) {
  if (Connection* connection = dialers_.at(connection_id)->find_connection()) {
    // The event loop's next turn is a whole poll interval away.
    connection->send_message_now(std::move(message));
  }
}

std::vector<NodeId> FeedNetwork::get_connected_node_ids() const {
  std::vector<NodeId> ids;
  for (const auto& dialer : dialers_) {
    if (const Connection* connection = dialer->find_connection()) {
      ids.push_back(connection->get_peer_node_id());
    }
  }
  return ids;
}

}  // namespace twinrender
