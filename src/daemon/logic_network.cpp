#include "daemon/logic_network.h"

#include <fmt/core.h>

namespace twinrender {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration unused_peer_timeout = 10s;
/// Anyone can open a connection, so its failure is logged at most this often.
constexpr Duration rejection_log_interval = 1s;

}  // namespace

void LogicNetwork::update_peers(TimePoint now, const std::vector<Member>& members) {
  for (const Member& member : members) {
    if (member.id != local_node_.node_id && !member.address.empty()) {
      connect_to_peer(now, member);
    }
  }
  std::erase_if(outgoing_connections_, [&](const auto& entry) {
    const bool is_unused = now - entry.second.use_time > unused_peer_timeout;
    if (is_unused) {
      entry.second.dialer->stop();
    }
    return is_unused;
  });
}

void LogicNetwork::connect_to_peer(TimePoint now, const Member& peer) {
  OutgoingConnection& outgoing = outgoing_connections_[peer.id];
  outgoing.use_time = now;
  if (outgoing.dialer) {
    if (outgoing.address == peer.address) {
      return;
    }
    outgoing.dialer->stop();
  }
  outgoing.address = peer.address;
  outgoing.dialer = std::make_shared<Dialer>(
      local_node_, peer.id, peer.address,
      Dialer::Callbacks{
          .handle_open =
              [this](Connection& connection) {
                log_.log_event("peer_connected", {{"peer_id", connection.get_peer_node_id()}});
                handle_open(connection);
              },
          .handle_message =
              [this, id = peer.id](ByteView message) { receiver_->handle_peer_message(Clock::now(), id, message); },
          .handle_close = [this](Connection& connection) { remove_peer_connection(connection); },
          .handle_failure =
              [this, peer](const std::string& reason) {
                log_.log_event("peer_unreachable",
                               {{"peer_id", peer.id}, {"address", peer.address}, {"cause", reason}});
              }});
  outgoing.dialer->start();
}

void LogicNetwork::send_to_peer(const Member& peer, Bytes message) {
  // A peer that is no member may have no known address. It is reachable through the connection that it dialed.
  if (!peer.address.empty()) {
    connect_to_peer(Clock::now(), peer);
  }
  if (const std::vector<Connection*>& connections = peer_connections_[peer.id]; !connections.empty()) {
    // An entry or a commit index must not wait while this node applies a tick.
    connections.back()->send_message_now(std::move(message));
  }
}

void LogicNetwork::handle_open(Connection& connection) {
  if (const NodeId peer_id = connection.get_peer_node_id(); peer_id != 0) {
    peer_connections_[peer_id].push_back(&connection);
    close_duplicate_connections(peer_id);
  } else {
    edges_.adopt_connection(connection);
  }
}

void LogicNetwork::handle_message(Connection& connection, ByteView message) {
  receiver_->handle_peer_message(Clock::now(), connection.get_peer_node_id(), message);
}

void LogicNetwork::handle_close(Connection& connection, const std::string& reason) {
  if (!connection.has_opened()) {
    log_rejection(connection, reason);
  } else {
    remove_peer_connection(connection);
  }
}

void LogicNetwork::close_duplicate_connections(NodeId peer_id) {
  const auto outgoing = outgoing_connections_.find(peer_id);
  const Connection* dialed =
      outgoing != outgoing_connections_.end() ? outgoing->second.dialer->find_connection() : nullptr;
  if (dialed == nullptr) {
    return;
  }
  const auto is_original = [&](const Connection* connection) {
    return connection->get_peer_process_id() == dialed->get_peer_process_id();
  };
  std::vector<Connection*>& connections = peer_connections_[peer_id];
  for (Connection* connection : connections) {
    if (!is_original(connection)) {
      const std::string reason =
          fmt::format("another process runs as node {} at address {}", peer_id, outgoing->second.address);
      log_rejection(*connection, reason);
      connection->close(reason);
    }
  }
  std::erase_if(connections, std::not_fn(is_original));
}

void LogicNetwork::log_rejection(const Connection& connection, const std::string& reason) {
  if (const TimePoint now = Clock::now(); now - rejection_log_time_ > rejection_log_interval) {
    rejection_log_time_ = now;
    log_.log_event("connection_rejected", {{"address", connection.get_peer_address()}, {"cause", reason}});
  }
}

void LogicNetwork::remove_peer_connection(Connection& connection) {
  std::erase(peer_connections_[connection.get_peer_node_id()], &connection);
}

}  // namespace twinrender
