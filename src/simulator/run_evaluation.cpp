#include "simulator/run_evaluation.h"

#include "history/fault_schedule.h"
#include "loadgen/scenario_time.h"

namespace twinrender {
namespace {

LinkEvent create_outage(double start_s, double end_s, std::optional<std::vector<std::size_t>> player_indexes) {
  return {start_s, end_s, std::move(player_indexes), std::nullopt, {{&LinkParameters::loss_percent, 100.0}}};
}

void truncate_route(ScenarioPlayer& player, double leave_time_s) {
  if (leave_time_s < player.waypoints.back().time_s) {
    const Waypoint last{leave_time_s, player.get_position(leave_time_s)};
    std::erase_if(player.waypoints, [&](const Waypoint& waypoint) { return waypoint.time_s >= leave_time_s; });
    player.waypoints.push_back(last);
  }
}

}  // namespace

Evaluation evaluate_simulated_run(Scenario scenario, Duration end_time,
                                  std::span<const std::unique_ptr<SimulatedDevice>> devices,
                                  const OutageMonitor& outages, const HistorySummary& summary,
                                  std::span<const SiteLoadRecord> site_loads) {
  // A player's clock may run ahead of the scenario's.
  double end_s = to_seconds(end_time);
  for (std::size_t player_index = 0; player_index < devices.size(); ++player_index) {
    for (const auto& [outage_start_s, outage_end_s] : devices[player_index]->get_outages()) {
      scenario.link_events.push_back(create_outage(outage_start_s, outage_end_s, std::vector{player_index}));
    }
    if (const std::optional<double> leave_time_s = devices[player_index]->get_leave_time_s()) {
      truncate_route(scenario.players[player_index], *leave_time_s);
      end_s = std::max(end_s, *leave_time_s);
    }
  }
  scenario.duration_s = std::min(scenario.duration_s, end_s);

  scenario.faults.clear();
  std::vector<FaultRecord> faults = outages.get_edge_failures();
  for (const OutageMonitor::QuorumLoss& loss : outages.get_quorum_losses()) {
    if (loss.includes_restart) {
      faults.push_back({"kill", std::string(all_logic_target), loss.start_time / 1us, loss.end_time / 1us + 1});
    } else {
      scenario.link_events.push_back(
          create_outage(to_seconds(loss.start_time), to_seconds(loss.end_time), std::nullopt));
    }
  }
  return evaluate_history(scenario, summary, faults, site_loads);
}

}  // namespace twinrender
