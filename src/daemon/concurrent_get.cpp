#include "daemon/concurrent_get.h"

#include <absl/strings/numbers.h>
#include <fmt/core.h>
#include <sys/resource.h>

#include <asio/connect.hpp>
#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/write.hpp>
#include <list>

#include "daemon/process_resources.h"
#include "runtime/address_text.h"

namespace twinrender {
namespace {

using asio::ip::tcp;
using Clock = std::chrono::steady_clock;

/// At most this many requests are younger than window_time. That spares the servers and the network a burst, while
/// a silent server occupies the window only briefly.
constexpr std::size_t window_request_count = 128;
constexpr Duration window_time = 50ms;
constexpr Duration check_interval = 5ms;
constexpr std::size_t reply_size_max = 16U << 20U;

/// Leaves half of the descriptors to the rest of the process.
std::size_t get_request_count_max() {
  raise_descriptor_limit();
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur / 2;
}

/// A reply to HTTP/1.0 is never chunked, and ends with the connection.
void parse_reply(std::string_view text, HttpReply& reply) {
  constexpr std::size_t status_offset = std::string_view("HTTP/1.1 ").size();
  const std::size_t header_size = text.find("\r\n\r\n");
  if (text.starts_with("HTTP/1.") && header_size != std::string_view::npos && header_size >= status_offset + 3 &&
      absl::SimpleAtoi({text.data() + status_offset, 3}, &reply.status)) {
    reply.body = text.substr(header_size + 4);
  }
}

class Request {
 public:
  /// reply outlives this object.
  Request(asio::io_context& io_context, const HttpTarget& server, std::string_view path, HttpReply& reply)
      : socket_(io_context),
        message_(fmt::format("GET {} HTTP/1.0\r\nAuthorization: Bearer {}\r\n\r\n", path, server.bearer_token)),
        reply_(reply) {
    std::vector<tcp::endpoint> endpoints;
    endpoints.reserve(server.addresses.size());
    for (const Address& address : server.addresses) {
      endpoints.emplace_back(asio::ip::make_address(format_host(address)), address.port);
    }
    asio::async_connect(socket_, endpoints, [this](std::error_code error, const tcp::endpoint&) {
      reply_.has_connected = try_continue(error);
      if (reply_.has_connected) {
        send_message();
      }
    });
  }

  /// Its pending operation then fails.
  void close_if_idle(TimePoint progress_time_min) {
    if (std::error_code ignored; progress_time_ < progress_time_min) {
      std::ignore = socket_.close(ignored);
    }
  }
  [[nodiscard]] TimePoint get_start_time() const { return start_time_; }
  [[nodiscard]] bool has_ended() const { return has_ended_; }

 private:
  bool try_continue(std::error_code error) {
    progress_time_ = Clock::now();
    has_ended_ = error || received_.size() > reply_size_max;
    return !has_ended_;
  }

  void send_message() {
    asio::async_write(socket_, asio::buffer(message_), [this](std::error_code error, std::size_t) {
      if (try_continue(error)) {
        read_reply();
      }
    });
  }

  void read_reply() {
    socket_.async_read_some(asio::buffer(buffer_), [this](std::error_code error, std::size_t size) {
      received_.append(buffer_.data(), size);
      if (try_continue(error)) {
        read_reply();
      } else if (error == asio::error::eof) {
        parse_reply(received_, reply_);
      }
    });
  }

  tcp::socket socket_;
  std::string message_;
  HttpReply& reply_;
  TimePoint start_time_ = Clock::now();
  TimePoint progress_time_ = start_time_;
  bool has_ended_ = false;
  std::array<char, 4096> buffer_{};
  std::string received_;
};

}  // namespace

std::vector<HttpReply> get_concurrently(std::span<const HttpTarget> servers, std::string_view path, Duration timeout) {
  const std::size_t request_count_max = get_request_count_max();
  std::vector<HttpReply> replies(servers.size());
  asio::io_context io_context{1};
  std::list<Request> requests;
  for (std::size_t index = 0; index < servers.size() || !requests.empty();) {
    const TimePoint now = Clock::now();
    std::size_t young_count = 0;
    for (Request& request : requests) {
      request.close_if_idle(now - timeout);
      young_count += now - request.get_start_time() < window_time ? 1 : 0;
    }
    for (; index < servers.size() && young_count < window_request_count && requests.size() < request_count_max;
         ++index, ++young_count) {
      requests.emplace_back(io_context, servers[index], path, replies[index]);
    }
    io_context.restart();
    io_context.run_for(check_interval);
    // After a pause of this process, the replies that wait in the sockets are no timeouts.
    io_context.poll();
    requests.remove_if(std::mem_fn(&Request::has_ended));
  }
  return replies;
}

}  // namespace twinrender
