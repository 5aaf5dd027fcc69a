#pragma once

#include "scenario/scenario.h"

namespace twinrender {

/// Replaces each site whose peak exceeds players_per_server by the servers ID-1, ID-2 and so on, which share its
/// max_sessions. A fault of that site then targets its first server. Throws InputError if there are too many servers.
void split_sites(std::uint32_t players_per_server, Scenario& scenario);

}  // namespace twinrender
