#include "runtime/tcp_acceptor.h"

#include <fmt/core.h>

#include "protocol/time.h"
#include "runtime/address_text.h"

namespace twinrender {
namespace {

/// After a failure, such as a lack of file descriptors.
constexpr Duration accept_retry_delay = 20ms;
/// A few times the CPU time of a handshake.
constexpr Duration accept_interval = 4ms;
constexpr std::int64_t extra_accept_count_max = 8;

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
  acceptor_.non_blocking(true);
  accept_next();
}

// One accept per turn of the event loop, so that a burst of handshakes interleaves with the established traffic.
// A long turn adds one per accept_interval, or a busy node's connections would time out in the listen queue.
void TcpAcceptor::accept_next() {
  acceptor_.async_accept(
      [this, start_time = std::chrono::steady_clock::now()](std::error_code error, asio::ip::tcp::socket socket) {
        if (error) {
          retry_timer_.expires_after(accept_retry_delay);
          retry_timer_.async_wait([this](std::error_code) { accept_next(); });
          return;
        }
        const std::int64_t extra_count =
            std::min((std::chrono::steady_clock::now() - start_time) / accept_interval, extra_accept_count_max);
        handler_(std::move(socket));
        for (std::int64_t index = 0; index < extra_count && !error; ++index) {
          if (asio::ip::tcp::socket next = acceptor_.accept(error); !error) {
            handler_(std::move(next));
          }
        }
        accept_next();
      });
}

}  // namespace twinrender
