#pragma once

#include "daemon/http_server.h"
#include "dashboard/demo_player.h"

namespace twinrender {

/// Serves the dashboard from construction to destruction. docs/dashboard.md lists the requests.
class Dashboard {
 public:
  /// game must outlive the dashboard. Throws like ClusterMonitor and HttpServer.
  Dashboard(const std::filesystem::path& config_path, const Address& bind_address, const Game& game,
            bool has_demo_player);

  /// It includes the token, without which only the empty page is served.
  [[nodiscard]] std::string get_url() const;

 private:
  void add_routes(httplib::Server& server);

  Address bind_address_;
  std::string token_;
  ClusterMonitor monitor_;
  std::unique_ptr<DemoPlayer> player_;
  HttpServer server_;
};

}  // namespace twinrender
