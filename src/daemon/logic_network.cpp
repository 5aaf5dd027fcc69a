#include "daemon/logic_network.h"

#include <fmt/core.h>

#include <ranges>

#include "logic/peer_envelope.h"

namespace twinrender {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration unused_peer_timeout = 10s;
/// Anyone can open a connection, so its failure is logged at most this often.
constexpr Duration rejection_log_interval = 1s;

/// The voters' configurations decide which process is a node, so that an operator can fence a replaced machine. A
/// learner follows their decision, which shows in the process that confirms ticks. A sole voter confirms by itself, and
/// so does its old machine.
bool should_follow_progress(NodeId own_id, const std::vector<Member>& members) {
  const auto self = std::ranges::find(members, own_id, &Member::id);
  return self != members.end() && !self->is_voter && std::ranges::count_if(members, &Member::is_voter) > 1;
}

/// Returns the last tick that the sender of message has confirmed in cluster_id, or 0.
Tick read_confirmed_tick(ByteView message, ClusterId cluster_id) {
  const std::optional<PeerEnvelope> envelope = decode_message<PeerEnvelope>(message);
  return envelope && envelope->cluster_id == cluster_id ? envelope->report.confirmed_state.tick : Tick{0};
}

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
                add_peer_connection(connection, true);
              },
          .handle_message =
              [this, &outgoing](ByteView message) { handle_message(*outgoing.dialer->find_connection(), message); },
          .handle_close = [this](Connection& connection) { remove_peer_connection(connection, true); },
          .handle_failure =
              [this, peer](const std::string& reason) {
                log_.log_event("peer_unreachable",
                               {{"peer_id", peer.id}, {"address", peer.address}, {"cause", reason}});
              }});
  outgoing.dialer->start();
}

void LogicNetwork::send_to_peer(const Member& peer, Bytes message) {
  const TimePoint now = Clock::now();
  // A peer that is no member may have no known address. It is reachable through the connection that it dialed.
  if (!peer.address.empty()) {
    connect_to_peer(now, peer);
  }
  if (Connection* connection = select_connection(now, peer.id)) {
    // An entry or a commit index must not wait while this node applies a tick.
    connection->send_message_now(std::move(message));
  }
}

void LogicNetwork::handle_open(Connection& connection) {
  if (connection.get_peer_node_id() != 0) {
    add_peer_connection(connection, false);
  } else {
    edges_.adopt_connection(connection);
  }
}

void LogicNetwork::handle_message(Connection& connection, ByteView message) {
  const TimePoint now = Clock::now();
  const NodeId peer_id = connection.get_peer_node_id();
  if (const Consensus& consensus = receiver_->get_consensus();
      should_follow_progress(local_node_.node_id, consensus.get_members())) {
    peers_[peer_id].selector.record_confirmed_tick(now, connection.get_peer_process_id(),
                                                   read_confirmed_tick(message, consensus.get_status().cluster_id));
  }
  if (const Connection& selected = *select_connection(now, peer_id);
      selected.get_peer_process_id() == connection.get_peer_process_id()) {
    receiver_->handle_peer_message(now, peer_id, message);
  } else {
    log_rejection(connection, fmt::format("another process runs as node {}, connected from {}", peer_id,
                                          selected.get_peer_address()));
  }
}

void LogicNetwork::handle_close(Connection& connection, const std::string& reason) {
  if (!connection.has_opened()) {
    log_rejection(connection, reason);
  } else {
    remove_peer_connection(connection, false);
  }
}

void LogicNetwork::log_rejection(const Connection& connection, const std::string& reason) {
  if (const TimePoint now = Clock::now(); now - rejection_log_time_ > rejection_log_interval) {
    rejection_log_time_ = now;
    log_.log_event("connection_rejected", {{"address", connection.get_peer_address()}, {"cause", reason}});
  }
}

void LogicNetwork::add_peer_connection(Connection& connection, bool is_dialed) {
  PeerConnections& peer = peers_[connection.get_peer_node_id()];
  peer.connections.push_back(&connection);
  peer.selector.add_connection(connection.get_peer_process_id(), is_dialed);
}

void LogicNetwork::remove_peer_connection(Connection& connection, bool is_dialed) {
  PeerConnections& peer = peers_[connection.get_peer_node_id()];
  if (std::erase(peer.connections, &connection) > 0) {
    peer.selector.remove_connection(connection.get_peer_process_id(), is_dialed);
  }
}

Connection* LogicNetwork::select_connection(TimePoint now, NodeId peer_id) {
  const PeerConnections& peer = peers_[peer_id];
  const auto newest_first = peer.connections | std::views::reverse;
  const auto selected =
      std::ranges::find(newest_first, peer.selector.select_process(now), &Connection::get_peer_process_id);
  return selected == newest_first.end() ? nullptr : *selected;
}

}  // namespace twinrender
