#include "daemon/fault_routes.h"

#include "daemon/admin_paths.h"
#include "daemon/admin_requests.h"
#include "protocol/errors.h"

namespace twinrender {

void add_isolation_route(AdminRoutes& routes, LocalNode& node, EventLog& log) {
  routes.commands[admin_paths::isolate] = [&node, &log](const nlohmann::json& body) {
    require_emulation(node);
    const bool is_isolated = parse_flag(body, "is_isolated");
    node.is_isolated = is_isolated;
    log.log_event("isolation_changed", {{"is_isolated", is_isolated}});
  };
}

void require_emulation(const LocalNode& node) {
  if (!node.is_emulation_enabled) {
    throw InputError("fault injection requires emulation = true in the configuration");
  }
}

}  // namespace twinrender
