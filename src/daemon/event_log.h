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
  /// Waits up to 1 s for the queued lines.
  ~EventLog();

  /// If too many lines wait, it drops this one and logs the number later.
  void log_event(const char* event, nlohmann::json fields = nlohmann::json::object());

 private:
  struct Writer;

  std::unique_ptr<Writer> writer_;
};

}  // namespace twinrender
