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

bool is_authorized(const HttpSettings& settings, const Request& request) {
  if ((request.method == "GET" || request.method == "HEAD") && settings.public_paths.contains(request.path)) {
    return true;
  }
  const std::string expected = "Bearer " + settings.secret;
  const std::string actual = request.get_header_value("Authorization");
  return actual.size() == expected.size() && CRYPTO_memcmp(actual.data(), expected.data(), expected.size()) == 0;
}

}  // namespace

void set_reply(Response& response, int status, const std::string& text) {
  response.status = status;
  response.set_content(text, "text/plain; charset=utf-8");
}

void add_post_route(httplib::Server& server, const std::string& path,
                    std::function<void(const Request&, const std::string&, Response&)> handler, std::size_t size_max) {
  server.Post(path, [handler = std::move(handler), size_max](const Request& request, Response& response,
                                                             const httplib::ContentReader& read_content) {
    std::string body;
    bool is_too_large = false;
    const bool is_complete = !request.is_multipart_form_data() && read_content([&](const char* data, std::size_t size) {
      is_too_large = body.size() + size > size_max;
      body.append(data, is_too_large ? 0 : size);
      return !is_too_large;
    });
    if (is_too_large) {
      set_reply(response, 413, fmt::format("the body exceeds {} bytes", size_max));
    } else if (!is_complete) {
      set_reply(response, 400, "the body is incomplete or has an unsupported encoding");
    } else {
      handler(request, body, response);
    }
  });
}

HttpServer::HttpServer(const HttpSettings& settings, const std::function<void(httplib::Server&)>& add_routes)
    : server_(std::make_unique<httplib::Server>()) {
  server_->new_task_queue = [thread_count = settings.thread_count] { return new httplib::ThreadPool(thread_count); };
  // The library polls an idle keep-alive connection every few milliseconds.
  server_->set_keep_alive_max_count(1).set_keep_alive_timeout(1);
  server_->set_read_timeout(socket_timeout).set_write_timeout(socket_timeout);
  server_->set_tcp_nodelay(true).set_exception_handler(handle_exception);
  server_->set_pre_routing_handler([settings](const Request& request, Response& response) {
    if (is_authorized(settings, request)) {
      return httplib::Server::HandlerResponse::Unhandled;
    }
    response.set_header("WWW-Authenticate", "Bearer");
    set_reply(response, 401, "the bearer token is missing or differs from this server's secret");
    return httplib::Server::HandlerResponse::Handled;
  });
  // The default, SO_REUSEPORT, would let two nodes share one port unnoticed.
  server_->set_socket_options([](int descriptor) {
    const int is_enabled = 1;
    setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof is_enabled);
  });
  add_routes(*server_);
  const Address& bind_address = settings.bind_address;
  const std::string host = format_host(bind_address);
  port_ = bind_address.port == 0 ? server_->bind_to_any_port(host)
                                 : (server_->bind_to_port(host, bind_address.port) ? bind_address.port : -1);
  if (port_ < 0) {
    throw std::system_error(errno, std::generic_category(),
                            fmt::format("cannot listen on {} {}", settings.address_name, format_address(bind_address)));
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
