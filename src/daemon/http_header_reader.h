#pragma once

#include <deque>
#include <functional>

#include "daemon/http_connection.h"
#include "protocol/time.h"

namespace twinrender {

inline constexpr std::size_t request_header_size_max = 16U << 10U;
inline constexpr std::size_t waiting_connection_count_max = 128;

/// Reads the headers of HTTP requests on an event loop, so that a client that stalls or sends an endless header
/// occupies no thread and a bounded amount of memory.
class HttpHeaderReader {
 public:
  /// HttpConnection::received holds the whole header, and may hold the start of the body.
  using Handler = std::function<void(HttpConnection)>;

  HttpHeaderReader(Duration timeout, Handler handler) : timeout_(timeout), handler_(std::move(handler)) {}

  /// Closes socket if its header exceeds request_header_size_max or the timeout. Closes the oldest connection if
  /// waiting_connection_count_max are waiting.
  void read_header(HttpConnection connection) { add_connection(std::move(connection), false); }
  /// Discards what arrives until the peer closes, within the same limits. Closing a socket with unread bytes resets it,
  /// and a client that is still sending a refused body would lose the reply.
  void drain_connection(HttpConnection connection) { add_connection(std::move(connection), true); }

 private:
  struct WaitingConnection;

  void add_connection(HttpConnection connection, bool is_draining);
  void await_bytes(const std::shared_ptr<WaitingConnection>& waiting);

  Duration timeout_;
  Handler handler_;
  std::deque<std::shared_ptr<WaitingConnection>> connections_;  ///< Oldest first.
};

}  // namespace twinrender
