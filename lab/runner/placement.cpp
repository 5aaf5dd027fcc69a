#include "runner/placement.h"

#include "runner/load_balancer.h"

namespace twinrender {
namespace {

/// Returns the host of the server that most players leave, or reach, soon after the fault's time. It skips the hosts of
/// the earlier faults of the same time, which would find the same overlap.
std::size_t choose_overlap_host(const Scenario& scenario, const Fault& fault, const ServerForecast& forecast,
                                const Placement& placement) {
  const auto is_taken = [&](std::size_t server_index) {
    return std::ranges::any_of(placement.overlap_fault_hosts, [&](const auto& entry) {
      return entry.second == placement.site_hosts[server_index] && scenario.faults[entry.first].at_s == fault.at_s;
    });
  };
  std::vector<std::size_t> change_counts(scenario.sites.size());
  for (std::uint32_t window_s = 1; std::ranges::max(change_counts) == 0 && fault.at_s + window_s <= scenario.duration_s;
       window_s *= 2) {
    for (std::size_t player_index = 0; player_index < scenario.players.size(); ++player_index) {
      const std::optional<std::size_t> source = forecast.find_server_index(player_index, fault.at_s);
      const std::optional<std::size_t> destination = forecast.find_server_index(player_index, fault.at_s + window_s);
      if (source && destination && source != destination) {
        const std::size_t server_index = fault.target == FaultTarget::handover_source ? *source : *destination;
        change_counts[server_index] += is_taken(server_index) ? 0 : 1;
      }
    }
  }
  return placement.site_hosts[std::ranges::max_element(change_counts) - change_counts.begin()];
}

}  // namespace

std::vector<std::size_t> select_share(std::span<const std::size_t> assigned_hosts, std::size_t host_index) {
  std::vector<std::size_t> indexes;
  for (std::size_t index = 0; index < assigned_hosts.size(); ++index) {
    if (assigned_hosts[index] == host_index) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

std::vector<std::size_t> select_ordered_players(const Placement& placement, std::size_t host_index) {
  std::vector<std::size_t> indexes;
  std::ranges::copy_if(placement.player_order, std::back_inserter(indexes),
                       [&](std::size_t index) { return placement.player_hosts[index] == host_index; });
  return indexes;
}

Placement compute_placement(const Scenario& scenario, std::span<const Host> hosts) {
  const std::vector<std::size_t> dedicated_hosts = select_hosts(hosts, HostRole::logic);
  const std::vector<std::size_t> logic_hosts = dedicated_hosts.empty() ? select_server_hosts(hosts) : dedicated_hosts;
  Placement placement;
  for (std::size_t logic_index = 0; logic_index < scenario.logic_voters + scenario.logic_learners; ++logic_index) {
    placement.logic_hosts.push_back(logic_hosts[logic_index % logic_hosts.size()]);
  }

  const ServerForecast forecast(scenario);
  HostAssignment assignment = balance_load(scenario, forecast, hosts);
  placement.site_hosts = std::move(assignment.server_hosts);
  placement.player_hosts = std::move(assignment.player_hosts);
  placement.player_order = std::move(assignment.player_order);
  for (std::size_t fault_index = 0; fault_index < scenario.faults.size(); ++fault_index) {
    const Fault& fault = scenario.faults[fault_index];
    if (fault.target == FaultTarget::handover_source || fault.target == FaultTarget::handover_destination) {
      placement.overlap_fault_hosts.emplace(fault_index, choose_overlap_host(scenario, fault, forecast, placement));
    }
  }
  return placement;
}

}  // namespace twinrender
