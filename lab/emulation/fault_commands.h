// The admin API's fault injection, which requires ClusterConfig::is_emulation_enabled.
#pragma once

#include <nlohmann/json.hpp>

#include "daemon/admin_client.h"

namespace twinrender {

namespace admin_paths {
inline constexpr const char* isolate = "/faults/isolate";
inline constexpr const char* throttle_feed = "/faults/throttle-feed";
}  // namespace admin_paths

/// Stalls all TCP traffic of a logic node or an edge and drops its UDP traffic, except for the admin API.
inline void set_node_isolated(const AdminClient& node, bool is_isolated) {
  node.send_command(admin_paths::isolate, {{"is_isolated", is_isolated}});
}

/// Limits the rate at which logic nodes send to edge. 0 removes the limit.
inline void throttle_edge_feed(const AdminClient& edge, double kbit_per_s) {
  edge.send_command(admin_paths::throttle_feed, {{"kbit_per_s", kbit_per_s}});
}

}  // namespace twinrender
