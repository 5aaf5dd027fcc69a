// The seam through which the program's composition root changes a node's network, such as for link emulation.
#pragma once

#include "daemon/admin_server.h"
#include "daemon/cluster_config.h"
#include "daemon/event_log.h"
#include "runtime/tls/connection.h"

namespace twinrender {

/// Everything here outlives the hooks' last call.
struct NodeEnvironment {
  const ClusterConfig& cluster;
  const EdgeConfig* edge = nullptr;  ///< Null for a logic node.
  /// It has no connection yet, so an extension may replace its create_connection.
  LocalNode& local_node;
  EventLog& log;
};

struct NodeHooks {
  /// Optional. An edge's workers call it for each datagram in either direction.
  std::function<bool()> should_drop_datagram;
  /// Additional endpoints of the admin API.
  AdminCommands commands;
};

using NodeExtension = std::function<NodeHooks(const NodeEnvironment&)>;

[[nodiscard]] inline NodeHooks create_empty_hooks(const NodeEnvironment& /*environment*/) {
  return {};
}

}  // namespace twinrender
