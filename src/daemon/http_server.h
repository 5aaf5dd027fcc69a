#pragma once

#include <functional>
#include <memory>
#include <set>
#include <string>

#include "logic/byte_rope.h"
#include "protocol/address.h"

namespace httplib {
class Server;
struct Request;
struct Response;
}  // namespace httplib

namespace twinrender {

class TlsSession;

void set_reply(httplib::Response& response, int status, const std::string& text);

/// Call it in a handler. Returns whether its client has closed the connection, or the sending half of it.
[[nodiscard]] bool has_client_disconnected();

struct HttpSettings {
  /// The option or key that sets bind_address, for error messages.
  std::string_view address_name;
  Address bind_address;  ///< Port 0 selects a free port.
  std::size_t thread_count = 0;
  /// Every request except a GET of one of public_paths needs it as its bearer token. Otherwise the server replies with
  /// status 401 before it reads the body.
  std::string secret;
  std::set<std::string> public_paths;
  /// After a GET of this path with the secret, the connection takes another request. Any other request ends it.
  std::string keep_alive_path;
  /// Every request with the secret keeps its connection, and a refused body is read to its end.
  bool is_persistent = false;
  /// If it is set, the server speaks only HTTPS.
  std::function<TlsSession()> create_tls_session;
  /// Unless it is empty, it is accepted like secret.
  std::string derived_secret;
};

inline constexpr std::size_t request_body_size_max = 64U << 10U;

/// Adds a POST endpoint whose body has at most size_max bytes, in any transfer and content encoding. server is that of
/// an HttpServer, and path is no pattern.
void add_post_route(httplib::Server& server, const std::string& path,
                    std::function<void(const httplib::Request&, const std::string& body, httplib::Response&)> handler,
                    std::size_t size_max = request_body_size_max);
/// The same for a large body, whose limit is determined for each request.
void add_upload_route(httplib::Server& server, const std::string& path,
                      std::function<void(const httplib::Request&, const ByteRope& body)> handler,
                      std::function<std::size_t()> get_size_max);

/// Serves HTTP from construction to destruction. A request takes a thread only once its header has arrived. A handler's
/// InputError or JSON error becomes status 400, and any other exception status 503.
class HttpServer {
 public:
  /// Throws std::system_error if it cannot listen.
  HttpServer(const HttpSettings& settings, const std::function<void(httplib::Server&)>& add_routes);
  ~HttpServer();

  [[nodiscard]] int get_port() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace twinrender
