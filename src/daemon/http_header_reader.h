#pragma once

#include <asio/ip/tcp.hpp>
#include <deque>
#include <functional>

#include "protocol/time.h"

namespace twinrender {

inline constexpr std::size_t request_header_size_max = 16U << 10U;
inline constexpr std::size_t waiting_connection_count_max = 128;

/// Reads the headers of HTTP requests on an event loop, so that a client that stalls or sends an endless header
/// occupies no thread and a bounded amount of memory.
class HttpHeaderReader {
 public:
  /// received holds the whole header, and may hold the start of the body.
  using Handler = std::function<void(asio::ip::tcp::socket socket, std::string received)>;

  HttpHeaderReader(Duration timeout, Handler handler) : timeout_(timeout), handler_(std::move(handler)) {}

  /// Closes socket if its header exceeds request_header_size_max or the timeout. Closes the oldest connection if
  /// waiting_connection_count_max are waiting.
  void read_header(asio::ip::tcp::socket socket);

 private:
  struct WaitingConnection;

  Duration timeout_;
  Handler handler_;
  std::deque<std::shared_ptr<WaitingConnection>> connections_;  ///< Oldest first.
};

}  // namespace twinrender
