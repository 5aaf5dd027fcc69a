#pragma once

#include "history/evaluation.h"
#include "simulator/outage_monitor.h"
#include "simulator/simulated_device.h"

namespace twinrender {

/// Evaluates a history against what happened in the run, which may differ from scenario: it ended at end_time, players
/// left early or lost their radios, and faults were injected by calls.
///
/// Frames must resume within 5 s of a quorum loss that includes a restart, and within 2 s of any other outage.
[[nodiscard]] Evaluation evaluate_simulated_run(Scenario scenario, Duration end_time,
                                                std::span<const std::unique_ptr<SimulatedDevice>> devices,
                                                const OutageMonitor& outages, std::vector<FaultRecord> edge_faults,
                                                HistorySummary summary, std::span<const SiteLoadRecord> site_loads);

}  // namespace twinrender
