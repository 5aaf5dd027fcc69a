#pragma once

#include "daemon/admin_server.h"
#include "daemon/event_log.h"
#include "runtime/tls/connection.h"

namespace twinrender {

/// Adds the endpoint that isolates node, which refuses every request unless node.is_emulation_enabled.
void add_isolation_route(AdminRoutes& routes, LocalNode& node, EventLog& log);
/// Throws InputError unless node.is_emulation_enabled.
void require_emulation(const LocalNode& node);

}  // namespace twinrender
