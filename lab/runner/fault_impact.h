#pragma once

#include "history/records.h"
#include "history/summary.h"
#include "scenario/scenario.h"

namespace twinrender {

/// What a fault of an edge cost the players whom that edge served at the fault's start, in the gaps that it explains.
struct FaultImpact {
  /// Players should have left a failed or slow server by this time after the fault's start.
  static constexpr std::int64_t settling_time_us = 3'000'000;

  std::uint64_t player_count = 0;
  std::uint64_t overlap_count = 0;  ///< The attempts from or to the edge that were in progress.
  double freeze_max_ms = 0;
  std::uint64_t missed_refresh_count = 0;
  /// From settling_time_us on.
  std::uint64_t settled_refresh_count = 0;
  std::uint64_t settled_missed_refresh_count = 0;
};

/// Returns nothing unless fault targets an edge of scenario. The indexes in summary must be valid in scenario.
[[nodiscard]] std::optional<FaultImpact> measure_fault_impact(const Scenario& scenario, const HistorySummary& summary,
                                                              const FaultRecord& fault);

}  // namespace twinrender
