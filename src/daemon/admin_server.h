#pragma once

#include <functional>
#include <map>
#include <nlohmann/json.hpp>

#include "daemon/admin_requests.h"
#include "daemon/http_server.h"

namespace twinrender {

/// By path. Each receives the body of a POST request.
using AdminCommands = std::map<std::string, std::function<void(const nlohmann::json&)>>;

/// By path. Each answers a GET request.
using AdminQueries = std::map<std::string, std::function<std::string(const QueryParameters&)>>;

/// The functions run on the server's threads. They may throw like an HttpHandler.
struct AdminRoutes {
  /// Also serves as the liveness check: it throws if the event loop does not answer.
  std::function<bool()> is_ready;
  std::function<std::string()> format_metrics;
  std::function<nlohmann::json()> get_status;
  AdminCommands commands;
  /// Only a logic node has these two. They return, by path, and take a backup file.
  std::map<std::string, std::function<ByteRope()>> downloads;
  std::function<void(const RestoreOptions&, const ByteRope&)> start_restore;
  AdminQueries queries;
  /// Only an edge has these two. Anyone may read nonce. See derive_admin_token().
  std::string nonce;
  std::string admin_token;
};

/// Serves a node's admin API.
class AdminServer : public HttpServer {
 public:
  AdminServer(const Address& bind_address, const std::string& secret, const AdminRoutes& routes);
};

}  // namespace twinrender
