#pragma once

#include "daemon/node_extension.h"

namespace twinrender {

/// A NodeExtension that applies backhaul_ms and adds the fault-injection endpoints. Unless the cluster has
/// emulation = true, the endpoints refuse every request and the node's traffic takes the unmodified path.
[[nodiscard]] NodeHooks add_network_emulation(const NodeEnvironment& environment);

}  // namespace twinrender
