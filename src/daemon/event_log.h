#pragma once

#include <nlohmann/json.hpp>

#include "daemon/task_queue.h"

namespace twinrender {

/// fields is an object with at least one key.
[[nodiscard]] std::string format_log_line(const char* event, const nlohmann::json& fields);

/// Writes one JSON line per event to standard error, on a thread that does nothing else, so that a stalled reader of
/// the log costs only lines. All functions are thread-safe.
class EventLog {
 public:
  /// node_fields is an object whose keys every line has.
  explicit EventLog(nlohmann::json node_fields);
  /// Waits for the tasks, and then up to 1 s for the queued lines.
  ~EventLog();

  /// If too many lines wait, it drops this one and logs the number later.
  void log_event(const char* event, nlohmann::json fields = nlohmann::json::object());
  /// Runs task, whose only report is what it logs, on a second thread.
  void post_task(std::function<void()> task) { tasks_->post_task(std::move(task)); }

 private:
  struct Writer;

  std::unique_ptr<Writer> writer_;
  std::unique_ptr<TaskQueue> tasks_ = std::make_unique<TaskQueue>();
};

}  // namespace twinrender
