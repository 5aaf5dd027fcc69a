#pragma once

#include <functional>
#include <map>
#include <memory>
#include <nlohmann/json.hpp>
#include <thread>

#include "protocol/address.h"

namespace httplib {
class Server;
}

namespace twinrender {

/// The functions run on the server's threads. An InputError or a JSON error becomes status 400, and any other exception
/// status 503.
struct AdminRoutes {
  /// Also serves as the liveness check: it throws if the event loop does not answer.
  std::function<bool()> is_ready;
  std::function<std::string()> format_metrics;
  std::function<nlohmann::json()> get_status;
  /// By path. Each receives the body of a POST request.
  std::map<std::string, std::function<void(const nlohmann::json&)>> commands;
};

/// Serves the admin API from construction to destruction. Its threads sleep between requests.
class AdminServer {
 public:
  /// Port 0 selects a free port. Throws std::system_error if it cannot listen on bind_address.
  AdminServer(const Address& bind_address, const std::string& secret, const AdminRoutes& routes);
  ~AdminServer();

  [[nodiscard]] int get_port() const { return port_; }

 private:
  std::unique_ptr<httplib::Server> server_;
  int port_ = 0;
  std::thread thread_;
};

}  // namespace twinrender
