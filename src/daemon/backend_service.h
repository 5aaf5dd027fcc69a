#pragma once

#include <atomic>
#include <mutex>

#include "daemon/backend_json.h"
#include "daemon/cluster_config.h"
#include "daemon/http_server.h"
#include "daemon/login_directory.h"
#include "logic/logic_node.h"
#include "runtime/tls/connection.h"

namespace twinrender {

/// A logic node's HTTPS API for the game's backend. TLS and JSON run on its own threads, and only parsed requests reach
/// the event loop. See docs/backend.md.
class BackendService {
 public:
  /// Throws InputError if a key is missing, and std::system_error if it cannot listen.
  BackendService(const ClusterConfig& cluster, const LogicConfig& config, const Game& game, LocalNode& local_node,
                 LogicNode& node);
  ~BackendService() { is_stopping_ = true; }

  /// Any thread may call it.
  void reload_certificates();

 private:
  void add_routes(httplib::Server& server);
  /// Passes request to the node, and waits for the reply to its callback. Requests a stop of cancellation if
  /// the client disconnects meanwhile.
  template <typename Reply>
  [[nodiscard]] Reply call_node(auto request, std::stop_source cancellation = std::stop_source(std::nostopstate));
  void submit_batch(const std::string& body, httplib::Response& response);
  void read_events(EventQuery query, httplib::Response& response);
  [[nodiscard]] bool is_session_revoked(SessionId session_id);
  void issue_client_settings(const CredentialsRequest& request, httplib::Response& response);
  /// Returns the result for the advertised sites as of at most a second ago. It has none until the node has caught up.
  [[nodiscard]] std::shared_ptr<const LoginDirectory> fetch_directory();

  const ClusterConfig& cluster_;
  LocalNode& local_node_;
  LogicNode& node_;
  const Game& game_;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<std::size_t> poll_count_ = 0;
  std::mutex mutex_;  ///< Guards the next three.
  TlsContext tls_;
  std::shared_ptr<const LoginDirectory> directory_;
  TimePoint directory_time_ = distant_past;
  HttpServer server_;
};

}  // namespace twinrender
