#include "daemon/http_server.h"

#include <httplib.h>
#include <openssl/crypto.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "protocol/errors.h"
#include "protocol/time.h"
#include "runtime/address_text.h"

namespace twinrender {
namespace {

using httplib::Request;
using httplib::Response;

constexpr std::size_t body_size_max = 64U << 10U;
constexpr Duration socket_timeout = 2s;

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

}  // namespace

void set_reply(Response& response, int status, const std::string& text) {
  response.status = status;
  response.set_content(text, "text/plain; charset=utf-8");
}

HttpHandler require_secret(const std::string& secret, HttpHandler handler) {
  return [expected = "Bearer " + secret, handler = std::move(handler)](const Request& request, Response& response) {
    const std::string actual = request.get_header_value("Authorization");
    if (actual.size() == expected.size() && CRYPTO_memcmp(actual.data(), expected.data(), expected.size()) == 0) {
      handler(request, response);
    } else {
      response.set_header("WWW-Authenticate", "Bearer");
      set_reply(response, 401, "the bearer token is missing or differs from this server's secret");
    }
  };
}

HttpServer::HttpServer(std::string_view address_name, const Address& bind_address, std::size_t thread_count,
                       const std::function<void(httplib::Server&)>& add_routes)
    : server_(std::make_unique<httplib::Server>()) {
  server_->new_task_queue = [thread_count] { return new httplib::ThreadPool(thread_count); };
  // The library polls an idle keep-alive connection every few milliseconds.
  server_->set_keep_alive_max_count(1).set_keep_alive_timeout(1);
  server_->set_read_timeout(socket_timeout).set_write_timeout(socket_timeout);
  server_->set_payload_max_length(body_size_max).set_tcp_nodelay(true).set_exception_handler(handle_exception);
  // The default, SO_REUSEPORT, would let two nodes share one port unnoticed.
  server_->set_socket_options([](int descriptor) {
    const int is_enabled = 1;
    setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof is_enabled);
  });
  add_routes(*server_);
  const std::string host = format_host(bind_address);
  port_ = bind_address.port == 0 ? server_->bind_to_any_port(host)
                                 : (server_->bind_to_port(host, bind_address.port) ? bind_address.port : -1);
  if (port_ < 0) {
    throw std::system_error(errno, std::generic_category(),
                            fmt::format("cannot listen on {} {}", address_name, format_address(bind_address)));
  }
  thread_ = std::thread([this] {
    // The library stops listening if a signal interrupts accept().
    sigset_t signals;
    sigfillset(&signals);
    pthread_sigmask(SIG_BLOCK, &signals, nullptr);
    server_->listen_after_bind();
  });
  // stop() has no effect before this.
  while (!server_->is_running()) {
    std::this_thread::sleep_for(100us);
  }
}

HttpServer::~HttpServer() {
  server_->stop();
  thread_.join();
}

}  // namespace twinrender
