#pragma once

#include <functional>
#include <memory>
#include <string>
#include <thread>

#include "protocol/address.h"

namespace httplib {
class Server;
struct Request;
struct Response;
}  // namespace httplib

namespace twinrender {

/// An InputError or a JSON error becomes status 400, and any other exception status 503.
using HttpHandler = std::function<void(const httplib::Request&, httplib::Response&)>;

void set_reply(httplib::Response& response, int status, const std::string& text);
/// Returns a handler that replies with status 401 unless secret is the request's bearer token.
[[nodiscard]] HttpHandler require_secret(const std::string& secret, HttpHandler handler);

/// Serves HTTP from construction to destruction. Its threads sleep between requests.
class HttpServer {
 public:
  /// Port 0 selects a free port. Throws std::system_error, with address_name, if it cannot listen on bind_address.
  HttpServer(std::string_view address_name, const Address& bind_address, std::size_t thread_count,
             const std::function<void(httplib::Server&)>& add_routes);
  ~HttpServer();

  [[nodiscard]] int get_port() const { return port_; }

 private:
  std::unique_ptr<httplib::Server> server_;
  int port_ = 0;
  std::thread thread_;
};

}  // namespace twinrender
