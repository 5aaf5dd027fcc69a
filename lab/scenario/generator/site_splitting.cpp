#include "scenario/generator/site_splitting.h"

#include "protocol/errors.h"
#include "scenario/scenario_limits.h"
#include "scenario/site_load.h"

namespace twinrender {

void split_sites(std::uint32_t players_per_server, Scenario& scenario) {
  const std::vector<std::uint32_t> peak_loads = estimate_peak_loads(scenario);
  std::vector<ScenarioSite> servers;
  std::vector<std::size_t> first_server_indexes;
  for (std::size_t site_index = 0; site_index < peak_loads.size(); ++site_index) {
    const ScenarioSite& site = scenario.sites[site_index];
    const std::uint32_t server_count = std::max(
        1U, std::min(site.max_sessions, (peak_loads[site_index] + players_per_server - 1) / players_per_server));
    first_server_indexes.push_back(servers.size());
    for (std::uint32_t index = 0; index < server_count; ++index) {
      ScenarioSite& server = servers.emplace_back(site);
      server.id += server_count > 1 ? fmt::format("-{}", index + 1) : "";
      server.max_sessions = (site.max_sessions + index) / server_count;
    }
  }
  if (servers.size() > scenario_limits::site_count_max) {
    throw InputError(fmt::format("--players-per-server {} needs {} servers; expected at most {}", players_per_server,
                                 servers.size(), scenario_limits::site_count_max));
  }
  for (Fault& fault : scenario.faults) {
    if (fault.target == FaultTarget::edge_site) {
      fault.target_index = first_server_indexes[fault.target_index];
    }
  }
  scenario.sites = std::move(servers);
}

}  // namespace twinrender
