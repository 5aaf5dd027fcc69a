#include "runner/fault_impact.h"

#include "faults/fault_targets.h"
#include "history/definitions.h"

namespace twinrender {
namespace {

/// Adds the gaps from start_us on that begin by end_us or while datagrams are in flight after it, each to its own end.
/// runs starts with the last run that began by start_us.
void add_gaps(std::span<const FrameRun> runs, double start_us, double end_us, double leave_us, FaultImpact& impact) {
  const double settled_us = start_us + FaultImpact::settling_time_us;
  const auto count_refreshes_between = [&](double first_us, double last_us) {
    return count_refreshes(std::max(0.0, last_us - first_us));
  };
  impact.settled_refresh_count += count_refreshes_between(settled_us, end_us);
  for (std::size_t index = 0;
       index < runs.size() && static_cast<double>(runs[index].last_display_us) < end_us + in_flight_us; ++index) {
    const double first_missed_us = static_cast<double>(runs[index].last_display_us) + refresh_interval_us;
    const double next_us = index + 1 < runs.size() ? static_cast<double>(runs[index + 1].first_display_us) : leave_us;
    if (const std::int64_t missed_count = count_refreshes_between(std::max(first_missed_us, start_us), next_us);
        missed_count > 0) {
      impact.missed_refresh_count += missed_count;
      impact.settled_missed_refresh_count +=
          count_refreshes_between(std::max(first_missed_us, settled_us), std::min(next_us, end_us));
      impact.freeze_max_ms = std::max(impact.freeze_max_ms, round_decimal((next_us - first_missed_us) / 1000, 1));
    }
  }
}

}  // namespace

std::optional<FaultImpact> measure_fault_impact(const Scenario& scenario, const HistorySummary& summary,
                                                const FaultRecord& fault) {
  std::uint32_t site_index = 0;
  while (site_index < scenario.sites.size() && format_edge_target(scenario, site_index) != fault.target) {
    ++site_index;
  }
  if (site_index == scenario.sites.size()) {
    return std::nullopt;
  }
  FaultImpact impact;
  for (const PlayerSummary& player : summary.players) {
    impact.overlap_count += std::ranges::count_if(player.attempts, [&](const AttemptEntry& attempt) {
      return attempt.outcome != AttemptOutcome::refused && attempt.start_us <= fault.start_us &&
             fault.start_us < attempt.end_us &&
             (attempt.source_site_index == site_index || attempt.destination_site_index == site_index);
    });
    const auto next_run = std::ranges::upper_bound(player.runs, fault.start_us, {}, &FrameRun::first_display_us);
    const double leave_us = get_leave_us(scenario, scenario.players[player.player_index]) - in_flight_us;
    const auto start_us = static_cast<double>(fault.start_us);
    if (next_run != player.runs.begin() && std::prev(next_run)->site_index == site_index && start_us < leave_us) {
      ++impact.player_count;
      add_gaps({std::prev(next_run), player.runs.end()}, start_us,
               fault.end_us ? std::min(leave_us, static_cast<double>(*fault.end_us)) : leave_us, leave_us, impact);
    }
  }
  return impact;
}

}  // namespace twinrender
