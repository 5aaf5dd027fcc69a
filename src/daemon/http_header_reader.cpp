#include "daemon/http_header_reader.h"

#include <asio/read_until.hpp>
#include <asio/steady_timer.hpp>

namespace twinrender {

struct HttpHeaderReader::WaitingConnection {
  explicit WaitingConnection(asio::ip::tcp::socket accepted) : socket(std::move(accepted)) {}

  void close_socket() {
    std::error_code ignored;
    std::ignore = socket.close(ignored);
  }

  asio::ip::tcp::socket socket;
  asio::steady_timer timer{socket.get_executor()};
  std::string received;
};

void HttpHeaderReader::read_header(asio::ip::tcp::socket socket) {
  if (connections_.size() == waiting_connection_count_max) {
    connections_.front()->close_socket();
    connections_.pop_front();
  }
  const auto connection = connections_.emplace_back(std::make_shared<WaitingConnection>(std::move(socket)));
  connection->timer.expires_after(timeout_);
  connection->timer.async_wait([connection](std::error_code) { connection->close_socket(); });
  asio::async_read_until(connection->socket, asio::dynamic_buffer(connection->received, request_header_size_max),
                         "\r\n\r\n", [this, connection](std::error_code error, std::size_t) {
                           std::erase(connections_, connection);
                           connection->timer.cancel();
                           if (!error && connection->socket.is_open()) {
                             handler_(std::move(connection->socket), std::move(connection->received));
                           }
                         });
}

}  // namespace twinrender
