#include "daemon/edge_connections.h"

#include <fmt/core.h>

#include <asio/executor_work_guard.hpp>
#include <asio/post.hpp>

#include "daemon/process_resources.h"
#include "protocol/feed_messages.h"

namespace twinrender {
namespace {

/// Edges wake the node's event loop at most this often.
constexpr Duration delivery_interval_min = 1ms;
/// Above this, the thread stops until the node has taken the events, so TCP slows the edges of an overloaded node.
constexpr std::size_t queued_event_size_max = 1U << 20U;

struct ConnectionEvent {
  ConnectionId connection_id = 0;
  std::optional<ByteView> message;

  static void visit_fields(auto& self, auto& visit) { visit(self.connection_id, self.message); }
};

}  // namespace

EdgeConnections::EdgeConnections(asio::io_context& node_context, EventLog& log, int realtime_priority,
                                 Callbacks callbacks)
    : node_context_(node_context),
      log_(log),
      callbacks_(std::move(callbacks)),
      thread_([this, realtime_priority](const std::stop_token& stop_token) {
        run_thread(stop_token, realtime_priority);
      }) {}

void EdgeConnections::run_thread(const std::stop_token& stop_token, int realtime_priority) {
  pthread_setname_np(pthread_self(), "edge-sockets");
  set_realtime_priority(realtime_priority, log_);
  stop_token_ = stop_token;
  const auto work_guard = asio::make_work_guard(io_context_);
  const std::stop_callback stop_event_loop(stop_token, [this] { io_context_.stop(); });
  try {
    io_context_.run();
  } catch (...) {
    asio::post(node_context_, [exception = std::current_exception()] { std::rethrow_exception(exception); });
  }
}

void EdgeConnections::adopt_connection(Connection& connection) {
  // This object outlives the connections in io_context_, so the pointer owns nothing.
  connection.transfer_to(io_context_, {std::shared_ptr<void>(), static_cast<ConnectionHandler*>(this)});
}

void EdgeConnections::send_message(ConnectionId connection_id, Bytes message) {
  std::unique_lock lock(mutex_);
  queued_messages_.emplace_back(connection_id, std::move(message));
  if (queued_messages_.size() == 1) {
    lock.unlock();
    asio::post(io_context_, [this] { send_queued_messages(); });
  }
}

void EdgeConnections::send_queued_messages() {
  std::unique_lock lock(mutex_);
  auto messages = std::exchange(queued_messages_, {});
  lock.unlock();
  for (auto& [connection_id, message] : messages) {
    if (const auto entry = connections_.find(connection_id); entry != connections_.end()) {
      entry->second->send_message_now(std::move(message));
    }
  }
}

void EdgeConnections::handle_open(Connection& connection) {
  connections_[++last_connection_id_] = &connection;
  connection_ids_[&connection] = last_connection_id_;
  if (connections_.size() > connection_count_max_) {
    connection.close(fmt::format("RLIMIT_NOFILE permits only {} connections of edges", connection_count_max_));
  }
}

void EdgeConnections::handle_message(Connection& connection, ByteView message) {
  queue_event(connection_ids_.at(&connection), message);
}

void EdgeConnections::handle_telemetry(Connection& connection, ByteView message) {
  if (std::optional<Bytes> reply = callbacks_.handle_telemetry(message)) {
    connection.send_message_now(*std::move(reply), FrameType::telemetry);
  }
}

void EdgeConnections::handle_close(Connection& connection, const std::string& reason) {
  const ConnectionId connection_id = connection_ids_.extract(&connection).mapped();
  connections_.erase(connection_id);
  queue_event(connection_id, std::nullopt);
  log_.log_event("edge_disconnected", {{"address", connection.get_peer_address()}, {"cause", reason}});
}

void EdgeConnections::queue_event(ConnectionId connection_id, std::optional<ByteView> message) {
  std::unique_lock lock(mutex_);
  if (queued_events_.size() >= queued_event_size_max) {
    // delivery_timer_ cannot expire while this thread waits.
    post_delivery();
    delivery_condition_.wait(lock, stop_token_, [this] { return queued_events_.empty(); });
  }
  const bool is_delivery_pending = !queued_events_.empty();
  WireWriter{queued_events_}(ConnectionEvent{connection_id, message});
  lock.unlock();
  if (!is_delivery_pending) {
    delivery_timer_.expires_at(
        std::max(std::chrono::steady_clock::now(), delivery_timer_.expiry() + delivery_interval_min));
    delivery_timer_.async_wait([this](std::error_code) { post_delivery(); });
  }
}

void EdgeConnections::post_delivery() {
  asio::post(node_context_, [this] { deliver_events(); });
}

void EdgeConnections::deliver_events() {
  std::unique_lock lock(mutex_);
  const Bytes events = std::exchange(queued_events_, {});
  lock.unlock();
  delivery_condition_.notify_one();
  std::ignore = visit_records<ConnectionEvent>(events, [this](const ConnectionEvent& event, ByteView) {
    if (event.message) {
      callbacks_.handle_message(event.connection_id, *event.message);
    } else {
      callbacks_.handle_disconnect(event.connection_id);
    }
  });
}

}  // namespace twinrender
