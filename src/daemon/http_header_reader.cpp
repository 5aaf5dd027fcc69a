#include "daemon/http_header_reader.h"

#include <asio/steady_timer.hpp>

namespace twinrender {

struct HttpHeaderReader::WaitingConnection {
  void close_socket() {
    std::error_code ignored;
    std::ignore = connection.socket.close(ignored);
  }

  HttpConnection connection;
  bool is_draining = false;
  asio::steady_timer timer{connection.socket.get_executor()};
};

void HttpHeaderReader::add_connection(HttpConnection connection, bool is_draining) {
  if (connections_.size() == waiting_connection_count_max) {
    connections_.front()->close_socket();
    connections_.pop_front();
  }
  const auto waiting = connections_.emplace_back(new WaitingConnection{std::move(connection), is_draining});
  waiting->timer.expires_after(timeout_);
  waiting->timer.async_wait([waiting](std::error_code) { waiting->close_socket(); });
  await_bytes(waiting);
}

void HttpHeaderReader::await_bytes(const std::shared_ptr<WaitingConnection>& waiting) {
  waiting->connection.socket.async_wait(asio::socket_base::wait_read, [this, waiting](std::error_code error) {
    HttpConnection& connection = waiting->connection;
    const bool is_open = !error && connection.socket.is_open() && connection.receive_bytes();
    if (waiting->is_draining) {
      connection.received.clear();
    }
    const std::string_view header = std::string_view(connection.received).substr(0, request_header_size_max);
    const bool has_header = header.find("\r\n\r\n") != std::string_view::npos;
    if (is_open && !has_header && header.size() < request_header_size_max) {
      await_bytes(waiting);
      return;
    }
    std::erase(connections_, waiting);
    waiting->timer.cancel();
    if (has_header) {
      handler_(std::move(connection));
    }
  });
}

}  // namespace twinrender
