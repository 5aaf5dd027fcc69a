#pragma once

#include <deque>

#include "runtime/tcp_acceptor.h"
#include "runtime/tls/connection.h"
#include "runtime/tls/connection_limits.h"

namespace twinrender {

/// Starts a Connection for every accepted socket. It closes one that has not opened after
/// ConnectionLimits::handshake_count_max later ones, so idle connections neither exhaust the descriptors nor exclude a
/// node.
class Listener : public TcpAcceptor {
 public:
  Listener(LocalNode& node, const Address& bind_address, std::shared_ptr<ConnectionHandler> handler)
      : TcpAcceptor(node.io_context, "address", bind_address,
                    [this, &node, handler = std::move(handler)](asio::ip::tcp::socket socket) {
                      start_connection(node.create_connection(std::move(socket), 0, handler));
                    }) {}

 private:
  void start_connection(const std::shared_ptr<Connection>& connection) {
    connection->start();
    recent_connections_.push_back(connection);
    if (recent_connections_.size() > handshake_count_max_) {
      if (const auto oldest = recent_connections_.front().lock(); oldest && !oldest->has_opened()) {
        oldest->close("too many connections are in their handshake");
      }
      recent_connections_.pop_front();
    }
  }

  std::size_t handshake_count_max_ = read_connection_limits().handshake_count_max;
  std::deque<std::weak_ptr<Connection>> recent_connections_;  ///< Oldest first.
};

}  // namespace twinrender
