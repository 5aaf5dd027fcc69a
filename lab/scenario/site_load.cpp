#include "scenario/site_load.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "scenario/site_index.h"

namespace twinrender {

SiteList list_sites(const Scenario& scenario) {
  SiteList sites;
  for (const ScenarioSite& site : scenario.sites) {
    sites.push_back({.id = site.id, .position = site.position});
  }
  return sites;
}

std::vector<std::vector<std::size_t>> group_servers(const Scenario& scenario) {
  std::map<std::pair<double, double>, std::vector<std::size_t>> groups;
  for (std::size_t index = 0; index < scenario.sites.size(); ++index) {
    groups[{scenario.sites[index].position.latitude, scenario.sites[index].position.longitude}].push_back(index);
  }
  const auto values = std::views::values(groups);
  return {values.begin(), values.end()};
}

std::vector<std::uint32_t> estimate_peak_loads(const Scenario& scenario) {
  const auto sample_count = static_cast<std::size_t>(std::min(std::ceil(scenario.duration_s), 120.0));
  const Projection projection = scenario.get_projection();
  std::vector<PlanePosition> sites(scenario.sites.size());
  std::ranges::transform(scenario.sites, sites.begin(),
                         [&](const ScenarioSite& site) { return projection.project(site.position); });
  const SiteIndex site_index(sites);
  std::vector loads(sites.size(), std::vector<std::uint32_t>(sample_count));
  SiteIndex::Nearest nearest;
  PlanePosition queried_position;
  for (const ScenarioPlayer& player : scenario.players) {
    for (std::size_t sample = 0; sample < sample_count; ++sample) {
      const double time_s = (sample + 0.5) * scenario.duration_s / sample_count;
      if (time_s < player.waypoints.front().time_s || time_s > player.waypoints.back().time_s) {
        continue;
      }
      const PlanePosition position = player.get_position(time_s);
      if (get_squared_length(position - queried_position) >= nearest.valid_radius_m * nearest.valid_radius_m) {
        nearest = site_index.find_nearest(position);
        queried_position = position;
      }
      ++loads[nearest.index][sample];
    }
  }
  std::vector<std::uint32_t> peak_loads(sites.size());
  std::ranges::transform(loads, peak_loads.begin(), [](const auto& samples) { return std::ranges::max(samples); });
  return peak_loads;
}

}  // namespace twinrender
