#pragma once

#include "overload/overload_support.h"

namespace twinrender {

/// Returns create_street() with server_counts[i] servers at its i-th site. The servers of s1 are s1-1, s1-2, ...
inline Scenario create_server_street(const std::vector<std::size_t>& server_counts, std::uint32_t max_sessions,
                                     double duration_s) {
  Scenario scenario = create_street(server_counts.size(), duration_s);
  const std::vector<ScenarioSite> sites = std::exchange(scenario.sites, {});
  for (std::size_t site_index = 0; site_index < sites.size(); ++site_index) {
    for (std::size_t number = 1; number <= server_counts[site_index]; ++number) {
      ScenarioSite& server = scenario.sites.emplace_back(sites[site_index]);
      server.id += fmt::format("-{}", number);
      server.max_sessions = max_sessions;
    }
  }
  return scenario;
}

inline SimulatedCluster start_cluster(Scenario scenario) {
  return {std::move(scenario), get_tiny_game(), {.state_check_interval = ticks_per_second}};
}

/// Counts the players on all servers of a site of create_server_street().
inline std::size_t count_site_players(const SimulatedCluster& cluster, const std::string& site_id) {
  return std::ranges::count_if(cluster.get_players(), [&](const auto& player) {
    return !player->has_left() && player->get_status().serving_site_id.starts_with(site_id + "-");
  });
}

/// Adds one fault for each of the server_count servers from first_index on.
inline void add_server_faults(Scenario& scenario, Fault fault, std::size_t first_index, std::size_t server_count) {
  for (fault.target_index = first_index; fault.target_index < first_index + server_count; ++fault.target_index) {
    scenario.faults.push_back(fault);
  }
}

/// Runs the rest of the scenario and expects every promise to hold.
inline Evaluation finish_run(SimulatedCluster& cluster) {
  cluster.run_to_end();
  Evaluation evaluation = cluster.evaluate_run();
  EXPECT_TRUE(have_promises_held(evaluation));
  return evaluation;
}

/// Adds each handshake request of any player to request_count.
inline void count_handshakes(SimulatedCluster& cluster, std::size_t& request_count) {
  cluster.set_datagram_filter([&request_count](const RadioDatagram& datagram) {
    request_count += parse_datagram_header(datagram.data)->type == DatagramType::handshake_request ? 1 : 0;
    return true;
  });
}

}  // namespace twinrender
