#include "simulator/run_evaluation.h"

#include "history/fault_schedule.h"
#include "protocol/time.h"

namespace twinrender {
namespace {

constexpr double acknowledgement_limit_s = 2;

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

/// A suspended application creates no taps, so the workload check must expect none.
void remove_taps(ScenarioPlayer& player, const SimulatedDevice::Outage& suspension) {
  for (const TapInterval& taps : std::exchange(player.taps, {})) {
    player.taps.push_back({taps.start_s, std::clamp(suspension.start_s, taps.start_s, taps.end_s), taps.taps_per_s});
    player.taps.push_back({std::clamp(suspension.end_s, taps.start_s, taps.end_s), taps.end_s, taps.taps_per_s});
  }
}

/// An outage is in an input's way if no outage-free acknowledgement_limit_s follow before the player leaves.
/// evaluate_history() looks only at the outages near the leave, and so misses an earlier one that almost joins them.
void excuse_blocked_inputs(const Scenario& scenario, const SimulatedDevice& device, const OutageMonitor& monitor,
                           PlayerSummary& player) {
  std::vector<SimulatedDevice::Outage> outages = device.get_outages();
  for (const OutageMonitor::QuorumLoss& loss : monitor.get_quorum_losses()) {
    outages.push_back({to_seconds(loss.start_time), to_seconds(loss.end_time)});
  }
  // No acknowledgement can follow a rollback. The limit starts again there, for the client to report the end.
  if (const std::optional<double> rollback_time_s = device.get_rollback_time_s()) {
    outages.push_back({*rollback_time_s, *rollback_time_s});
  }
  std::ranges::sort(outages);
  const double leave_s = std::min(scenario.players[player.player_index].waypoints.back().time_s, scenario.duration_s);
  std::erase_if(player.unacknowledged_created_us, [&](std::int64_t created_us) {
    double service_start_s = to_seconds(created_us * 1us);
    for (const SimulatedDevice::Outage& outage : outages) {
      if (outage.start_s < service_start_s + acknowledgement_limit_s) {
        service_start_s = std::max(service_start_s, outage.end_s);
      }
    }
    return service_start_s + acknowledgement_limit_s > leave_s;
  });
}

}  // namespace

Evaluation evaluate_simulated_run(Scenario scenario, Duration end_time,
                                  std::span<const std::unique_ptr<SimulatedDevice>> devices,
                                  const OutageMonitor& outages, std::vector<FaultRecord> edge_faults,
                                  HistorySummary summary, std::span<const SiteLoadRecord> site_loads) {
  scenario.players.resize(devices.size());
  // A player's clock may run ahead of the scenario's.
  double end_s = to_seconds(end_time);
  for (std::size_t player_index = 0; player_index < devices.size(); ++player_index) {
    for (const SimulatedDevice::Outage& outage : devices[player_index]->get_outages()) {
      scenario.link_events.push_back(create_outage(outage.start_s, outage.end_s, std::vector{player_index}));
      if (outage.is_suspension) {
        remove_taps(scenario.players[player_index], outage);
      }
    }
    if (const std::optional<double> leave_time_s = devices[player_index]->get_leave_time_s()) {
      truncate_route(scenario.players[player_index], *leave_time_s);
      end_s = std::max(end_s, *leave_time_s);
    }
  }
  scenario.duration_s = std::min(scenario.duration_s, end_s);
  for (PlayerSummary& player : summary.players) {
    excuse_blocked_inputs(scenario, *devices[player.player_index], outages, player);
  }

  scenario.faults.clear();
  std::vector<FaultRecord> faults = std::move(edge_faults);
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
