#pragma once

#include "protocol/address.h"
#include "runtime/tls/connection.h"

namespace twinrender {

/// Accepts the connections of edges and logic nodes. It must exist as long as the io_context runs.
class Listener {
 public:
  /// Throws std::system_error if it cannot listen on bind_address.
  Listener(LocalNode& node, const Address& bind_address, std::shared_ptr<ConnectionHandler> handler);

  [[nodiscard]] std::uint16_t get_port() const { return acceptor_.local_endpoint().port(); }

 private:
  void accept_next();

  LocalNode& node_;
  std::shared_ptr<ConnectionHandler> handler_;
  asio::ip::tcp::acceptor acceptor_;
  asio::steady_timer retry_timer_;
};

}  // namespace twinrender
