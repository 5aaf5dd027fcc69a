#include "daemon/http_server.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <httplib.h>
#include <netinet/tcp.h>
#include <openssl/crypto.h>
#include <poll.h>

#include <asio/local/connect_pair.hpp>
#include <asio/local/stream_protocol.hpp>
#include <asio/post.hpp>
#include <asio/thread_pool.hpp>
#include <nlohmann/json.hpp>

#include "daemon/http_header_reader.h"
#include "protocol/errors.h"
#include "protocol/time.h"
#include "runtime/tcp_acceptor.h"

namespace twinrender {
namespace {

using httplib::Request;
using httplib::Response;

constexpr Duration socket_timeout = 2s;
/// For a reply to a request with the secret. A tunnel with large buffers reads in bursts.
constexpr Duration authorized_write_timeout = 30s;
/// By default, a socket becomes writable only when a third of its buffer is free, which hides a slow reader's progress.
constexpr int unsent_size_max = 256 * 1024;

/// The socket of the request that this thread serves. The library passes no connection to a handler.
thread_local int request_descriptor = -1;

/// Gives the library the bytes that are already received, and then those of the socket.
class RequestStream final : public httplib::Stream {
 public:
  /// Once stop_descriptor is readable, every read of the socket fails, and so does a write that would wait.
  RequestStream(HttpConnection& connection, int stop_descriptor)
      : connection_(connection),
        descriptor_(connection.socket.native_handle()),
        stop_descriptor_(stop_descriptor),
        received_(connection.received) {}

  void set_write_timeout(Duration timeout) { write_timeout_ = timeout; }
  [[nodiscard]] bool has_unread_bytes() const { return !received_.empty(); }
  [[nodiscard]] bool is_readable() const override {
    return !received_.empty() || wait_for_event(POLLIN, socket_timeout);
  }
  [[nodiscard]] bool is_writable() const override { return wait_for_event(POLLOUT, write_timeout_); }
  /// The library reads a line, such as a chunk's size, in single bytes, and buffers it without a limit.
  ssize_t read(char* data, std::size_t size) override {
    const ssize_t result = receive_bytes(data, size);
    line_size_ = size == 1 && result == 1 && *data != '\n' ? line_size_ + 1 : 0;
    return line_size_ > request_header_size_max ? -1 : result;
  }
  ssize_t write(const char* data, std::size_t size) override {
    if (!connection_.tls) {
      return send_bytes(data, size);
    }
    const std::optional<Bytes> ciphertext =
        connection_.encrypt_bytes({reinterpret_cast<const std::uint8_t*>(data), size});
    ssize_t sent_size = ciphertext ? 0 : -1;
    for (std::size_t offset = 0; sent_size >= 0 && offset < ciphertext->size(); offset += sent_size) {
      sent_size = send_bytes(&(*ciphertext)[offset], ciphertext->size() - offset);
    }
    return sent_size >= 0 ? static_cast<ssize_t>(size) : -1;
  }
  // No route uses the addresses.
  void get_remote_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
  void get_local_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
  [[nodiscard]] int socket() const override { return descriptor_; }

 private:
  ssize_t receive_bytes(char* data, std::size_t size) {
    while (received_.empty()) {
      connection_.received.clear();
      if (!is_readable() || !connection_.receive_bytes()) {
        return -1;
      }
      received_ = connection_.received;
    }
    const std::size_t copied_size = received_.copy(data, size);
    received_.remove_prefix(copied_size);
    return static_cast<ssize_t>(copied_size);
  }

  [[nodiscard]] ssize_t send_bytes(const void* data, std::size_t size) const {
    return is_writable() ? send(descriptor_, data, size, MSG_DONTWAIT | MSG_NOSIGNAL) : -1;
  }

  [[nodiscard]] bool wait_for_event(std::int16_t event, Duration timeout) const {
    std::array<pollfd, 2> requests{{{.fd = descriptor_, .events = event}, {.fd = stop_descriptor_, .events = POLLIN}}};
    TEMP_FAILURE_RETRY(poll(requests.data(), requests.size(), timeout / 1ms));
    return requests[0].revents != 0 && (event == POLLOUT || requests[1].revents == 0);
  }

  HttpConnection& connection_;
  int descriptor_;
  int stop_descriptor_;
  std::string_view received_;
  std::size_t line_size_ = 0;
  Duration write_timeout_ = socket_timeout;
};

/// received starts with a whole header. Before it checks the secret, the library matches a Range field with a recursive
/// regular expression, and later it copies the reply once per range. HTTP permits a server to ignore the field.
std::string remove_range_fields(std::string_view received) {
  std::string result;
  for (std::string_view line; line != "\r\n"; received.remove_prefix(line.size())) {
    line = received.substr(0, received.find('\n') + 1);
    if (result.empty() || !absl::StartsWithIgnoreCase({line.data(), line.size()}, "Range")) {
      result += line;
    }
  }
  return result.append(received);
}

void normalize_request(Request& request) {
  // The library would read such a request's body until the connection closes.
  if (!request.has_header("Content-Length") && !request.has_header("Transfer-Encoding")) {
    request.set_header("Content-Length", "0");
  }
  // The library prefers Brotli at its slowest level, also for a request without the secret.
  const bool accepts_gzip = absl::StrContains(request.get_header_value("Accept-Encoding"), "gzip");
  request.headers.erase("Accept-Encoding");
  if (accepts_gzip) {
    request.set_header("Accept-Encoding", "gzip");
  }
}

void handle_exception(const Request& /*request*/, Response& response, std::exception_ptr exception) {
  try {
    std::rethrow_exception(std::move(exception));
  } catch (const InputError& error) {
    set_reply(response, 400, error.what());
  } catch (const nlohmann::json::exception& error) {
    set_reply(response, 400, error.what());
  } catch (const std::exception& error) {
    set_reply(response, 503, error.what());
  }
}

bool has_bearer_token(const Request& request, const std::string& token) {
  const std::string field = request.get_header_value("Authorization");
  const std::pair<absl::string_view, absl::string_view> parts = absl::StrSplit(field, absl::MaxSplits(' ', 1));
  const absl::string_view actual = absl::StripLeadingAsciiWhitespace(parts.second);
  return absl::EqualsIgnoreCase(parts.first, "Bearer") && actual.size() == token.size() &&
         CRYPTO_memcmp(actual.data(), token.data(), token.size()) == 0;
}

bool has_secret(const Request& request, const HttpSettings& settings) {
  return has_bearer_token(request, settings.secret) ||
         (!settings.derived_secret.empty() && has_bearer_token(request, settings.derived_secret));
}

bool is_authorized(const HttpSettings& settings, const Request& request) {
  return ((request.method == "GET" || request.method == "HEAD") && settings.public_paths.contains(request.path)) ||
         has_secret(request, settings);
}

/// The library buffers a body of any size before it finds that no route takes it.
class RoutedServer : public httplib::Server {
 public:
  void add_post_path(const std::string& path, std::size_t size_max) { body_size_limits_[path] = size_max; }
  /// Returns whether a route reads the whole body, so that another request can follow it.
  [[nodiscard]] bool is_body_consumed(const Request& request) const {
    const auto limit = request.method == "POST" ? body_size_limits_.find(request.path) : body_size_limits_.end();
    return !request.has_header("Transfer-Encoding") && !request.has_header("Content-Encoding") &&
           !request.is_multipart_form_data() &&
           request.get_header_value<std::uint64_t>("Content-Length") <=
               (limit != body_size_limits_.end() ? limit->second : 0);
  }
  [[nodiscard]] bool is_body_limited(const Request& request) const {
    return request.method == "GET" || request.method == "HEAD" ||
           (request.method == "POST" && body_size_limits_.contains(request.path));
  }

 private:
  std::map<std::string, std::size_t> body_size_limits_;
};

/// Passes the body to append in pieces. Returns false after it has set a reply that refuses the body.
bool read_body(const Request& request, const httplib::ContentReader& read_content, std::size_t size_max,
               Response& response, const std::function<void(const char*, std::size_t)>& append) {
  std::size_t body_size = 0;
  const bool is_complete = !request.is_multipart_form_data() && read_content([&](const char* data, std::size_t size) {
    body_size += size;
    append(data, body_size > size_max ? 0 : size);
    return body_size <= size_max;
  });
  if (body_size > size_max) {
    set_reply(response, 413, fmt::format("the body exceeds {} bytes", size_max));
  } else if (!is_complete) {
    set_reply(response, 400, "the body is incomplete or has an unsupported encoding");
  }
  return is_complete;
}

}  // namespace

void set_reply(Response& response, int status, const std::string& text) {
  response.status = status;
  response.set_content(text, "text/plain; charset=utf-8");
}

bool has_client_disconnected() {
  pollfd request{.fd = request_descriptor, .events = POLLRDHUP};
  return poll(&request, 1, 0) > 0;
}

void add_post_route(httplib::Server& server, const std::string& path,
                    std::function<void(const Request&, const std::string&, Response&)> handler, std::size_t size_max) {
  dynamic_cast<RoutedServer&>(server).add_post_path(path, size_max);
  server.Post(path, [handler = std::move(handler), size_max](const Request& request, Response& response,
                                                             const httplib::ContentReader& read_content) {
    std::string body;
    if (read_body(request, read_content, size_max, response,
                  [&](const char* data, std::size_t size) { body.append(data, size); })) {
      handler(request, body, response);
    }
  });
}

void add_upload_route(httplib::Server& server, const std::string& path,
                      std::function<void(const Request&, const ByteRope&)> handler,
                      std::function<std::size_t()> get_size_max) {
  dynamic_cast<RoutedServer&>(server).add_post_path(path, 0);
  server.Post(path, [handler = std::move(handler), get_size_max = std::move(get_size_max)](
                        const Request& request, Response& response, const httplib::ContentReader& read_content) {
    const std::size_t size_max = get_size_max();
    if (const auto size = request.get_header_value<std::uint64_t>("Content-Length"); size > size_max) {
      // A client reads the reply only after it has sent the body.
      read_content([](const char*, std::size_t) { return true; });
      set_reply(response, 413,
                fmt::format("the body has size={}, and the free memory permits {} bytes", size, size_max));
      return;
    }
    ByteRope body;
    if (read_body(request, read_content, size_max, response, [&](const char* data, std::size_t size) {
          body.append_bytes({reinterpret_cast<const std::uint8_t*>(data), size});
        })) {
      handler(request, body);
    }
  });
}

/// The library's own accept loop gives a thread to every connection, and reads a header of any size.
class HttpServer::Implementation : private RoutedServer {
 public:
  Implementation(const HttpSettings& settings, const std::function<void(httplib::Server&)>& add_routes)
      : settings_(settings),
        keep_alive_request_start_(fmt::format("GET {} HTTP/1.1\r\n", settings.keep_alive_path)),
        header_reader_(socket_timeout, std::bind_front(&Implementation::queue_request, this)),
        acceptor_(io_context_, settings.address_name, settings.bind_address,
                  std::bind_front(&Implementation::accept_connection, this)),
        request_threads_(settings.thread_count) {
    asio::local::connect_pair(stop_reader_, stop_writer_);
    // Without a descriptor here, the library takes the server for stopped and ends a streamed reply. It never closes
    // it.
    svr_sock_ = stop_reader_.native_handle();
    set_keep_alive_timeout(socket_timeout / 1s);
    set_exception_handler(handle_exception);
    set_pre_routing_handler([this, settings](const Request& request, Response& response) {
      if (!is_authorized(settings, request)) {
        response.set_header("WWW-Authenticate", "Bearer");
        set_reply(response, 401, "the bearer token is missing or differs from this server's secret");
        return HandlerResponse::Handled;
      }
      if (!is_body_limited(request)) {
        response.status = 404;
        return HandlerResponse::Handled;
      }
      return HandlerResponse::Unhandled;
    });
    set_error_handler([](const Request& /*request*/, Response& response) {
      if (response.status == 404 && response.body.empty()) {
        set_reply(response, 404, "this server has no route with that method and path");
      }
    });
    add_routes(*this);
    event_thread_ = std::thread([this] { io_context_.run(); });
  }

  ~Implementation() override {
    io_context_.stop();
    event_thread_.join();
    std::error_code ignored;
    std::ignore = stop_writer_.close(ignored);
    request_threads_.join();
  }

  [[nodiscard]] int get_port() const { return acceptor_.get_port(); }

 private:
  void accept_connection(asio::ip::tcp::socket socket) {
    std::error_code ignored;
    std::ignore = socket.set_option(asio::ip::tcp::no_delay(true), ignored);
    setsockopt(socket.native_handle(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &unsent_size_max, sizeof unsent_size_max);
    header_reader_.read_header({std::move(socket), settings_.create_tls_session
                                                       ? std::optional(settings_.create_tls_session())
                                                       : std::nullopt});
  }

  void queue_request(HttpConnection connection) {
    if (request_count_ < waiting_connection_count_max) {
      ++request_count_;
      asio::post(request_threads_,
                 [this, connection = std::move(connection)]() mutable { serve_request(std::move(connection)); });
    }
  }

  void serve_request(HttpConnection connection) {
    connection.received = remove_range_fields(connection.received);
    RequestStream stream(connection, stop_reader_.native_handle());
    request_descriptor = stream.socket();
    const bool is_last_request =
        !settings_.is_persistent && !connection.received.starts_with(keep_alive_request_start_);
    bool is_closed = false;
    bool is_reusable = false;
    const bool has_replied = process_request(stream, is_last_request, is_closed, [&](Request& request) {
      normalize_request(request);
      const bool is_trusted = has_secret(request, settings_);
      stream.set_write_timeout(is_trusted ? authorized_write_timeout : socket_timeout);
      is_reusable = is_trusted && is_body_consumed(request);
      if (!is_reusable) {
        request.headers.erase("Connection");
        request.set_header("Connection", "close");
      }
    });
    --request_count_;
    is_reusable = is_reusable && !is_last_request && !is_closed && !stream.has_unread_bytes();
    if (!has_replied || (!is_reusable && !settings_.is_persistent)) {
      return;
    }
    connection.received.clear();
    asio::post(io_context_, [this, is_reusable, connection = std::move(connection)]() mutable {
      if (is_reusable) {
        header_reader_.read_header(std::move(connection));
      } else {
        shutdown(connection.socket.native_handle(), SHUT_WR);
        header_reader_.drain_connection({std::move(connection.socket)});
      }
    });
  }

  HttpSettings settings_;
  std::string keep_alive_request_start_;
  asio::io_context io_context_;
  /// Closing the writer ends the transfers in progress.
  asio::local::stream_protocol::socket stop_reader_{io_context_};
  asio::local::stream_protocol::socket stop_writer_{io_context_};
  HttpHeaderReader header_reader_;
  TcpAcceptor acceptor_;
  std::atomic<std::size_t> request_count_ = 0;  ///< Queued or running.
  asio::thread_pool request_threads_;
  std::thread event_thread_;
};

HttpServer::HttpServer(const HttpSettings& settings, const std::function<void(httplib::Server&)>& add_routes)
    : implementation_(std::make_unique<Implementation>(settings, add_routes)) {}

HttpServer::~HttpServer() = default;

int HttpServer::get_port() const {
  return implementation_->get_port();
}

}  // namespace twinrender
