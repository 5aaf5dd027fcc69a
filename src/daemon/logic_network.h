#pragma once

#include <map>

#include "daemon/edge_connections.h"
#include "daemon/peer_process_selector.h"
#include "logic/logic_node.h"
#include "runtime/tls/dialer.h"

namespace twinrender {

/// A logic node's connections in both directions to each peer. It passes those of edges on once they have opened.
class LogicNetwork final : public PeerSender, public ConnectionHandler {
 public:
  LogicNetwork(LocalNode& local_node, EventLog& log, EdgeConnections& edges)
      : local_node_(local_node), log_(log), edges_(edges) {}

  /// Call it before the event loop runs.
  void set_receiver(LogicNode& receiver) { receiver_ = &receiver; }
  /// Connects to members ahead of need, so that an election does not wait for a handshake. It also disconnects from
  /// peers that have long been neither members nor recipients.
  void update_peers(TimePoint now, const std::vector<Member>& members);

  void send_to_peer(const Member& peer, Bytes message) override;

 private:
  struct OutgoingConnection {
    std::string address;
    std::shared_ptr<Dialer> dialer;
    TimePoint use_time;
  };

  struct PeerConnections {
    /// The open ones, whichever side dialed, oldest first.
    std::vector<Connection*> connections;
    /// The node exchanges messages with one process. The others stay connected, so that their progress is known.
    PeerProcessSelector selector;
  };

  void connect_to_peer(TimePoint now, const Member& peer);
  void handle_open(Connection& connection) override;
  void handle_message(Connection& connection, ByteView message) override;
  void handle_close(Connection& connection, const std::string& reason) override;
  void log_rejection(const Connection& connection, const std::string& reason);
  void add_peer_connection(Connection& connection, bool is_dialed);
  void remove_peer_connection(Connection& connection, bool is_dialed);
  /// Returns the newest connection of the selected process, or null.
  [[nodiscard]] Connection* select_connection(TimePoint now, NodeId peer_id);

  LocalNode& local_node_;
  EventLog& log_;
  EdgeConnections& edges_;
  LogicNode* receiver_ = nullptr;
  std::map<NodeId, OutgoingConnection> outgoing_connections_;
  std::map<NodeId, PeerConnections> peers_;
  TimePoint rejection_log_time_ = distant_past;
};

}  // namespace twinrender
