#include "emulation/network_emulation.h"

#include "daemon/admin_requests.h"
#include "daemon/event_loop_call.h"
#include "emulation/emulated_connection.h"
#include "emulation/fault_commands.h"
#include "protocol/errors.h"

namespace twinrender {

using nlohmann::json;

NodeHooks add_network_emulation(const NodeEnvironment& environment) {
  NodeHooks hooks;
  if (!environment.cluster.is_emulation_enabled) {
    for (const char* path : {admin_paths::isolate, admin_paths::throttle_feed}) {
      hooks.commands[path] = [](const json&) {
        throw InputError("fault injection requires emulation = true in the configuration");
      };
    }
    return hooks;
  }
  const std::shared_ptr<EmulatedNetwork> network = EmulatedNetwork::attach_node(environment.local_node);
  hooks.should_drop_datagram = [network] { return network->is_isolated.load(); };
  hooks.commands[admin_paths::isolate] = [network, environment](const json& body) {
    const bool is_isolated = parse_flag(body, "is_isolated");
    network->is_isolated = is_isolated;
    environment.log.log_event("isolation_changed", {{"is_isolated", is_isolated}});
  };
  if (environment.edge != nullptr) {
    const Duration delay = from_seconds(environment.edge->backhaul_ms / 1000);
    network->request_emulation({.delay = delay});
    hooks.commands[admin_paths::throttle_feed] = [network, environment, delay](const json& body) {
      const LinkEmulation emulation{delay, body.at("kbit_per_s").get<double>()};
      call_on_event_loop(environment.local_node, [network, emulation] { network->request_emulation(emulation); });
      environment.log.log_event("feed_throttled", {{"kbit_per_s", emulation.feed_kbit_per_s}});
    };
  }
  return hooks;
}

}  // namespace twinrender
