#pragma once

#include "scenario/scenario.h"

namespace twinrender {

/// Returns the scenario's sites as a client lists them, without addresses.
[[nodiscard]] SiteList list_sites(const Scenario& scenario);

/// Returns, for each site, the highest number of players to whom it is the nearest site at one time.
/// It samples the run at most 120 times.
[[nodiscard]] std::vector<std::uint32_t> estimate_peak_loads(const Scenario& scenario);

}  // namespace twinrender
