// The node programs. Each returns after SIGTERM or SIGINT, and throws if it cannot start or continue.
#pragma once

#include "daemon/node_extension.h"

namespace twinrender {

/// See ConsensusSettings for should_bootstrap.
void run_logic_daemon(const ClusterConfig& cluster, NodeId id, bool should_bootstrap, const Game& game,
                      const NodeExtension& extension = create_empty_hooks);
void run_edge_daemon(const ClusterConfig& cluster, std::string_view site_id, const Game& game,
                     const NodeExtension& extension = create_empty_hooks);

}  // namespace twinrender
