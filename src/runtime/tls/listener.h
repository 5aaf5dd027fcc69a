#pragma once

#include "runtime/tcp_acceptor.h"
#include "runtime/tls/connection.h"

namespace twinrender {

/// Starts a Connection for every accepted socket.
class Listener : public TcpAcceptor {
 public:
  Listener(LocalNode& node, const Address& bind_address, std::shared_ptr<ConnectionHandler> handler)
      : TcpAcceptor(node.io_context, "address", bind_address,
                    [&node, handler = std::move(handler)](asio::ip::tcp::socket socket) {
                      node.create_connection(std::move(socket), 0, handler)->start();
                    }) {}
};

}  // namespace twinrender
