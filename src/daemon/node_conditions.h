// The abnormal states of a node. One list supplies the log, the status, the dashboard and the metrics.
#pragma once

#include <span>

#include "daemon/event_log.h"
#include "daemon/node_status.h"

namespace twinrender {

template <typename Status>
struct ConditionType {
  const char* code;
  bool is_failure;
  /// Returns the cause and the remedy, or an empty text if the condition does not hold.
  std::string (*describe)(const Status&);
};

[[nodiscard]] std::span<const ConditionType<LogicStatus>> get_condition_types(const LogicStatus& status);
[[nodiscard]] std::span<const ConditionType<EdgeStatus>> get_condition_types(const EdgeStatus& status);

/// Derives the conditions from the other fields of status.
[[nodiscard]] NodeConditions list_conditions(const auto& status) {
  NodeConditions conditions;
  for (const auto& type : get_condition_types(status)) {
    if (std::string message = type.describe(status); !message.empty()) {
      conditions.push_back({type.code, std::move(message), type.is_failure});
    }
  }
  return conditions;
}

/// Logs the differences from logged_conditions, and then replaces them.
void log_condition_changes(NodeConditions conditions, NodeConditions& logged_conditions, EventLog& log);

/// Returns whether failed starts explain the condition renderers_loading.
[[nodiscard]] bool have_renderers_failed(const EdgeStatistics& statistics);

/// Names the addresses of this edge and of the one that holds its site.
[[nodiscard]] std::string describe_site_conflict(const EdgeStatus& status);
/// Returns "2030-01-31T12:00:00Z".
[[nodiscard]] std::string format_unix_time(std::int64_t unix_s);
[[nodiscard]] std::string format_cluster_id(ClusterId id);

}  // namespace twinrender
