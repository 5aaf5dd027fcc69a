#pragma once

#include "history/records.h"
#include "history/summary.h"
#include "scenario/scenario.h"

namespace twinrender {

/// Checks that no site exceeded max_sessions, and that none completed a handover that was requested after 1 s of
/// saturation. The indexes in summary must be valid in the scenario.
void check_capacity(const Scenario& scenario, const HistorySummary& summary, std::span<const SiteLoadRecord> site_loads,
                    Violations& violations);

/// Checks that real edges have load samples while they serve, without which check_capacity() cannot see an overload.
/// The indexes in summary must be valid in the scenario.
void check_load_samples(const Scenario& scenario, const HistorySummary& summary,
                        std::span<const SiteLoadRecord> site_loads, Violations& violations);

}  // namespace twinrender
