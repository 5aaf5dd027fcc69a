#include "runtime/tls/listener.h"

#include "runtime/address_text.h"

namespace twinrender {
namespace {

/// After a failure, such as a lack of file descriptors.
constexpr Duration accept_retry_delay = 20ms;

asio::ip::tcp::acceptor open_acceptor(asio::io_context& io_context, const Address& address) {
  try {
    return {io_context, {asio::ip::make_address(format_host(address)), address.port}};
  } catch (const std::system_error& error) {
    throw std::system_error(error.code(), "cannot listen on " + format_address(address));
  }
}

}  // namespace

Listener::Listener(LocalNode& node, const Address& bind_address, std::shared_ptr<ConnectionHandler> handler)
    : node_(node),
      handler_(std::move(handler)),
      acceptor_(open_acceptor(node.io_context, bind_address)),
      retry_timer_(node.io_context) {
  accept_next();
}

// One accept per turn of the event loop, so that a burst of handshakes interleaves with the established traffic.
void Listener::accept_next() {
  acceptor_.async_accept([this](std::error_code error, asio::ip::tcp::socket socket) {
    if (error) {
      retry_timer_.expires_after(accept_retry_delay);
      retry_timer_.async_wait([this](std::error_code) { accept_next(); });
      return;
    }
    node_.create_connection(std::move(socket), 0, handler_)->start();
    accept_next();
  });
}

}  // namespace twinrender
