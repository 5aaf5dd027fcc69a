#include "runtime/tcp_acceptor.h"

#include <fmt/core.h>

#include "protocol/time.h"
#include "runtime/address_text.h"

namespace twinrender {
namespace {

/// After a failure, such as a lack of file descriptors.
constexpr Duration accept_retry_delay = 20ms;

asio::ip::tcp::acceptor open_acceptor(asio::io_context& io_context, std::string_view address_name,
                                      const Address& address) {
  try {
    return {io_context, {asio::ip::make_address(format_host(address)), address.port}};
  } catch (const std::system_error& error) {
    throw std::system_error(error.code(), fmt::format("cannot listen on {} {}", address_name, format_address(address)));
  }
}

}  // namespace

TcpAcceptor::TcpAcceptor(asio::io_context& io_context, std::string_view address_name, const Address& bind_address,
                         Handler handler)
    : handler_(std::move(handler)),
      acceptor_(open_acceptor(io_context, address_name, bind_address)),
      retry_timer_(io_context) {
  accept_next();
}

// One accept per turn of the event loop, so that a burst of handshakes interleaves with the established traffic.
void TcpAcceptor::accept_next() {
  acceptor_.async_accept([this](std::error_code error, asio::ip::tcp::socket socket) {
    if (error) {
      retry_timer_.expires_after(accept_retry_delay);
      retry_timer_.async_wait([this](std::error_code) { accept_next(); });
      return;
    }
    handler_(std::move(socket));
    accept_next();
  });
}

}  // namespace twinrender
