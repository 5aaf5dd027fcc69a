#pragma once

#include "scenario/scenario.h"

namespace twinrender {

/// Returns the scenario's sites as a client lists them, without addresses.
[[nodiscard]] SiteList list_sites(const Scenario& scenario);

/// Returns the indexes into Scenario::sites of each site's servers, which have equal positions, in ascending order.
[[nodiscard]] std::vector<std::vector<std::size_t>> group_servers(const Scenario& scenario);

/// Returns, for each site, the highest number of players to whom it is the nearest site at one time.
/// A site's first server gets the whole number. It samples the run at most 120 times.
[[nodiscard]] std::vector<std::uint32_t> estimate_peak_loads(const Scenario& scenario);

}  // namespace twinrender
