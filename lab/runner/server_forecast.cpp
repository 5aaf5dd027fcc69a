#include "runner/server_forecast.h"

#include "client/sites/server_order.h"
#include "scenario/site_load.h"

namespace twinrender {
namespace {

SiteIndex create_site_index(const Scenario& scenario, std::span<const std::vector<std::size_t>> groups) {
  std::vector<PlanePosition> positions;
  for (const std::vector<std::size_t>& group : groups) {
    positions.push_back(scenario.get_projection().project(scenario.sites[group.front()].position));
  }
  return SiteIndex(positions);
}

}  // namespace

ServerForecast::ServerForecast(const Scenario& scenario)
    : scenario_(scenario),
      server_indexes_(group_servers(scenario)),
      site_index_(create_site_index(scenario, server_indexes_)) {}

std::optional<std::size_t> ServerForecast::find_server_index(std::size_t player_index, double time_s) const {
  const ScenarioPlayer& player = scenario_.players[player_index];
  if (time_s < player.waypoints.front().time_s || time_s > player.waypoints.back().time_s) {
    return std::nullopt;
  }
  return std::ranges::min(
      server_indexes_[site_index_.find_nearest(player.get_position(time_s)).index], {}, [&](std::size_t server_index) {
        return compute_server_rank(SessionId(run_first_session_id + player_index), scenario_.sites[server_index].id);
      });
}

}  // namespace twinrender
