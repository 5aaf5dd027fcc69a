#pragma once

#include <asio/thread_pool.hpp>
#include <atomic>
#include <functional>
#include <nlohmann/json.hpp>

namespace twinrender {

/// Writes one JSON line per event to standard error, on a thread of its own, so that a slow reader of the log never
/// blocks a node. All functions are thread-safe.
class EventLog {
 public:
  /// node_fields is an object whose keys every line has.
  explicit EventLog(nlohmann::json node_fields) : node_fields_(std::move(node_fields)) {}
  /// Waits for the queued lines.
  ~EventLog() { thread_.join(); }

  void log_event(const char* event, nlohmann::json fields = nlohmann::json::object());
  /// Runs task on the log's thread. If too many tasks wait, it drops task and logs the number later.
  void post_task(std::function<void()> task);
  /// Blocks, so it is for such tasks only.
  void write_event(const char* event, nlohmann::json fields) const;

 private:
  nlohmann::json node_fields_;
  std::atomic<std::size_t> pending_task_count_ = 0;
  std::atomic<std::size_t> dropped_task_count_ = 0;
  asio::thread_pool thread_{1};
};

}  // namespace twinrender
