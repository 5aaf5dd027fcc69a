#include "daemon/node_support.h"

#include <sched.h>
#include <sys/resource.h>

#include <ctime>

#include "daemon/admin_paths.h"
#include "protocol/errors.h"

namespace twinrender {

void add_isolation_route(AdminRoutes& routes, LocalNode& node, EventLog& log) {
  routes.commands[admin_paths::isolate] = [&node, &log](const nlohmann::json& body) {
    require_emulation(node);
    const bool is_isolated = body.at("is_isolated").get<bool>();
    node.is_isolated = is_isolated;
    log.log_event("isolation_changed", {{"is_isolated", is_isolated}});
  };
}

void require_emulation(const LocalNode& node) {
  if (!node.is_emulation_enabled) {
    throw InputError("fault injection requires emulation = true in the configuration");
  }
}

void set_realtime_priority(int priority, EventLog& log) {
  const sched_param parameters{.sched_priority = priority};
  if (priority != 0 && sched_setscheduler(0, SCHED_FIFO | SCHED_RESET_ON_FORK, &parameters) != 0) {
    log.log_event("realtime_priority_refused", {{"cause", std::generic_category().message(errno)}});
  }
}

void raise_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

double get_cpu_seconds() {
  return static_cast<double>(std::clock()) / CLOCKS_PER_SEC;
}

}  // namespace twinrender
