#include "daemon/feed_network.h"

namespace twinrender {

using Clock = std::chrono::steady_clock;

void FeedNetwork::connect_to_feed_nodes(const ClusterConfig& cluster, const EdgeConfig& config, FeedClient& receiver) {
  receiver_ = &receiver;
  slots_.resize(config.feed_node_ids.size() + spare_feed_node_count);
  uploader_ =
      std::make_unique<TelemetryUploader>(slots_.size(), std::bind_front(&FeedNetwork::try_send_telemetry, this));
  for (ConnectionId index = 0; index < config.feed_node_ids.size(); ++index) {
    const LogicConfig& node = cluster.get_logic_node(config.feed_node_ids[index]);
    set_target(index, FeedNode{node.id, node.address});
  }
}

void FeedNetwork::follow_spare_targets() {
  ConnectionId connection_id = slots_.size() - spare_feed_node_count;
  for (const std::optional<FeedNode>& target : receiver_->get_spare_targets()) {
    set_target(connection_id++, target);
  }
}

void FeedNetwork::set_target(ConnectionId connection_id, const std::optional<FeedNode>& target) {
  Slot& slot = slots_[connection_id];
  if (slot.target == target) {
    return;
  }
  if (slot.dialer) {
    slot.dialer->stop();
  }
  slot = {target};
  if (!target) {
    return;
  }
  Dialer::Callbacks callbacks{
      .handle_open =
          [this, connection_id](Connection& connection) {
            log_.log_event("feed_node_connected", {{"node_id", connection.get_peer_node_id()}});
            uploader_->handle_connect(connection_id);
            receiver_->handle_connect(Clock::now(), connection_id);
          },
      .handle_message = [this, connection_id](ByteView message) { handle_message(connection_id, message); },
      .handle_close = [this, connection_id](Connection&) { receiver_->handle_disconnect(Clock::now(), connection_id); },
      .handle_failure =
          [this, node = *target](const std::string& reason) {
            log_.log_event("feed_node_unreachable",
                           {{"node_id", node.id}, {"address", node.address}, {"cause", reason}});
          },
      .handle_telemetry = [this,
                           connection_id](ByteView message) { uploader_->handle_message(connection_id, message); },
      .handle_partial_frame =
          [this, connection_id](double received_ratio) {
            receiver_->handle_partial_message(Clock::now(), connection_id, received_ratio);
          }};
  slot.dialer = std::make_shared<Dialer>(local_node_, target->id, target->address, std::move(callbacks));
  slot.dialer->start();
}

void FeedNetwork::handle_message(ConnectionId connection_id, ByteView message) {
  receiver_->handle_message(Clock::now(), connection_id, message);
  const std::uint64_t failover_count = receiver_->get_statistics().failover_count;
  if (std::exchange(logged_failover_count_, failover_count) != failover_count) {
    log_.log_event("feed_node_changed", {{"node_id", slots_[connection_id].target->id},
                                         {"cause", get_name(receiver_->get_last_change_reason())}});
  }
}

Connection* FeedNetwork::find_connection(ConnectionId connection_id) const {
  const std::shared_ptr<Dialer>& dialer = slots_.at(connection_id).dialer;
  return dialer ? dialer->find_connection() : nullptr;
}

bool FeedNetwork::try_send_telemetry(ConnectionId connection_id, const Bytes& message) {
  Connection* connection = find_connection(connection_id);
  // Commands and the dashboard read only the members of the edge's cluster.
  if (connection == nullptr || receiver_->get_cluster_choice().is_foreign(connection_id) ||
      receiver_->is_removed_node(connection->get_peer_node_id())) {
    return false;
  }
  connection->send_message_now(message, FrameType::telemetry);
  return true;
}

void FeedNetwork::send_message(ConnectionId connection_id, Bytes message) {
  if (Connection* connection = find_connection(connection_id)) {
    // The event loop's next turn is a whole poll interval away.
    connection->send_message_now(std::move(message));
  }
}

std::vector<NodeId> FeedNetwork::get_connected_node_ids() const {
  std::vector<NodeId> ids;
  for (const auto& [target, dialer] : slots_) {
    if (const Connection* connection = dialer ? dialer->find_connection() : nullptr) {
      ids.push_back(connection->get_peer_node_id());
    }
  }
  return ids;
}

std::map<NodeId, ClusterId> FeedNetwork::list_foreign_nodes() const {
  std::map<NodeId, ClusterId> nodes;
  for (const auto& [connection_id, cluster_id] : receiver_->get_cluster_choice().list_foreign_nodes()) {
    if (const std::optional<FeedNode>& target = slots_.at(connection_id).target) {
      nodes[target->id] = cluster_id;
    }
  }
  return nodes;
}

}  // namespace twinrender
