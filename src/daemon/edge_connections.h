#pragma once

#include <absl/container/flat_hash_map.h>

#include <condition_variable>
#include <mutex>
#include <thread>

#include "daemon/event_log.h"
#include "protocol/environment.h"
#include "runtime/tls/connection.h"
#include "runtime/tls/connection_limits.h"

namespace twinrender {

/// Runs the TLS sessions and sockets of a logic node's edges on a thread of their own, since they cost as much as
/// applying the log. The public functions and the callbacks run on the node's event loop.
class EdgeConnections final : public MessageSender, private ConnectionHandler {
 public:
  struct Callbacks {
    std::function<void(ConnectionId, ByteView)> handle_message;
    std::function<void(ConnectionId)> handle_disconnect;
    /// Unlike the others, it runs on the connections' thread. It returns the reply, if any.
    std::function<std::optional<Bytes>(ByteView)> handle_telemetry;
  };

  /// node_context must not run after this object's destruction. See set_realtime_priority().
  EdgeConnections(asio::io_context& node_context, EventLog& log, int realtime_priority, Callbacks callbacks);

  /// Takes over connection. Call it from ConnectionHandler::handle_open().
  void adopt_connection(Connection& connection);
  void send_message(ConnectionId connection_id, Bytes message) override;

 private:
  void run_thread(const std::stop_token& stop_token, int realtime_priority);
  void handle_open(Connection& connection) override;
  void handle_message(Connection& connection, ByteView message) override;
  void handle_telemetry(Connection& connection, ByteView message) override;
  void handle_close(Connection& connection, const std::string& reason) override;
  /// Without message, the event is the connection's end.
  void queue_event(ConnectionId connection_id, std::optional<ByteView> message);
  void send_queued_messages();
  void post_delivery();
  void deliver_events();

  asio::io_context& node_context_;
  EventLog& log_;
  Callbacks callbacks_;
  std::size_t connection_count_max_ = read_connection_limits().edge_count_max;

  std::mutex mutex_;  ///< Guards the two queues.
  std::condition_variable_any delivery_condition_;
  Bytes queued_events_;
  std::vector<std::pair<ConnectionId, Bytes>> queued_messages_;

  // Only thread_ uses the remaining members, apart from posting to io_context_.
  absl::flat_hash_map<ConnectionId, Connection*> connections_;
  absl::flat_hash_map<Connection*, ConnectionId> connection_ids_;
  ConnectionId last_connection_id_ = 0;
  std::stop_token stop_token_;
  asio::io_context io_context_{1};
  asio::steady_timer delivery_timer_{io_context_};
  std::jthread thread_;
};

}  // namespace twinrender
