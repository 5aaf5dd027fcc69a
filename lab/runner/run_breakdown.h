// The figures of a run by host, by group of players and by fault.
#pragma once

#include "runner/host_result.h"

namespace twinrender {

/// Returns the keys hosts, handovers_between_hosts_percent, player_groups and faults of report.json.
[[nodiscard]] ReportJson format_breakdown_json(const Scenario& scenario, std::span<const HostResult> hosts,
                                               const HistorySummary& summary, const FreezeBreakdown& freezes,
                                               std::span<const FaultRecord> faults);

/// Lists the hosts whose players and servers missed the most refreshes. It is empty for a run on one host.
[[nodiscard]] std::string format_worst_hosts_text(std::span<const HostResult> hosts, const FreezeBreakdown& freezes);

}  // namespace twinrender
