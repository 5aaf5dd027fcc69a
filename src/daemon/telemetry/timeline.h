// Merges the logic nodes' shares of one session's or account's events.
#pragma once

#include <nlohmann/json.hpp>

#include "daemon/admin_requests.h"
#include "daemon/cluster_admin.h"
#include "daemon/telemetry/timeline_store.h"

namespace twinrender {

/// Reads either session_id or account_id. Throws InputError.
[[nodiscard]] TimelineQuery parse_timeline_query(const QueryParameters& parameters);

/// Identifies an event among its copies.
[[nodiscard]] inline auto get_event_key(const SessionEvent& event) {
  const SessionReport& report = event.report;
  return std::tuple(event.session_id.get_value(), event.incarnation_id.get_value(), report.sequence,
                    report.sequence == 0 ? report.start_time.count() : 0);
}

/// Returns {"events", "notes"}, as docs/timeline.md describes. replies are in the order of nodes.
[[nodiscard]] nlohmann::json merge_timeline(std::span<const LogicConfig> nodes,
                                            std::span<const NodeReply<TimelineReply>> replies);
/// Queries every logic node, and returns merge_timeline(). Throws AdminError if none answers.
[[nodiscard]] nlohmann::json fetch_timeline(const ClusterConfig& config, const TimelineQuery& query);

/// Returns "2027-01-09 23:17:34.120", in UTC.
[[nodiscard]] std::string format_event_time(Duration unix_time);

}  // namespace twinrender
