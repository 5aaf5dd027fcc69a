#pragma once

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/steady_timer.hpp>
#include <functional>

#include "protocol/address.h"

namespace twinrender {

/// Accepts TCP connections. Destroy it only while io_context does not run.
class TcpAcceptor {
 public:
  using Handler = std::function<void(asio::ip::tcp::socket)>;

  /// Port 0 selects a free port. Throws std::system_error that names address_name, the key or option of bind_address.
  TcpAcceptor(asio::io_context& io_context, std::string_view address_name, const Address& bind_address,
              Handler handler);

  [[nodiscard]] std::uint16_t get_port() const { return acceptor_.local_endpoint().port(); }

 private:
  void accept_next();

  Handler handler_;
  asio::ip::tcp::acceptor acceptor_;
  asio::steady_timer retry_timer_;
};

}  // namespace twinrender
