#include "runner/placement.h"

#include <map>
#include <numeric>
#include <ranges>
#include <utility>

#include "history/definitions.h"

namespace twinrender {
namespace {

constexpr std::size_t samples_per_player = 8;
/// For a host of role edge and weight 1.
constexpr double sites_per_edge_host = 4;
/// The expected load of a site without players, in player-seconds. It spreads idle sites too.
constexpr double idle_site_load = 1;

/// A district may exceed the mean load of a host by this ratio.
constexpr double district_load_ratio_max = 1.25;

struct LoadedSite {
  std::size_t site_index = 0;
  PlanePosition position;
  double load = idle_site_load;
};

using NearestSites = std::array<std::size_t, samples_per_player>;

/// Returns the player's nearest site at evenly spaced times, and adds its time there to the sites' loads.
NearestSites sample_nearest_sites(const Scenario& scenario, const ScenarioPlayer& player, std::span<LoadedSite> sites) {
  const double join_s = player.waypoints.front().time_s;
  const double interval_s = std::max(0.0, get_leave_us(scenario, player) / second_us - join_s) / samples_per_player;
  NearestSites nearest_sites{};
  for (std::size_t sample = 0; sample < samples_per_player; ++sample) {
    const PlanePosition position = player.get_position(join_s + (static_cast<double>(sample) + 0.5) * interval_s);
    double nearest_square = std::numeric_limits<double>::infinity();
    for (const LoadedSite& site : sites) {
      const double east_m = site.position.east_m - position.east_m;
      const double north_m = site.position.north_m - position.north_m;
      if (const double square = east_m * east_m + north_m * north_m; square < nearest_square) {
        nearest_square = square;
        nearest_sites[sample] = site.site_index;
      }
    }
    sites[nearest_sites[sample]].load += interval_s;
  }
  return nearest_sites;
}

struct District {
  std::vector<std::size_t> site_indexes;
  double load = 0;
};

/// Returns the pairs of sites that players move between, the most travelled first.
std::vector<std::pair<std::size_t, std::size_t>> rank_site_pairs(std::span<const NearestSites> visits) {
  std::map<std::pair<std::size_t, std::size_t>, std::size_t> move_counts;
  for (const NearestSites& sites : visits) {
    for (std::size_t sample = 1; sample < sites.size(); ++sample) {
      ++move_counts[std::minmax(sites[sample - 1], sites[sample])];
    }
  }
  const auto keys = std::views::keys(move_counts);
  std::vector<std::pair<std::size_t, std::size_t>> pairs(keys.begin(), keys.end());
  std::ranges::stable_sort(pairs, std::greater{}, [&](const auto& pair) { return move_counts.at(pair); });
  return pairs;
}

/// Joins the sites that exchange the most players, so that few streams cross the network. Returns the busiest first.
std::vector<District> form_districts(std::span<const LoadedSite> sites, std::span<const NearestSites> visits,
                                     double load_max) {
  std::vector<District> districts;
  std::vector<std::size_t> district_indexes;
  for (const LoadedSite& site : sites) {
    district_indexes.push_back(districts.size());
    districts.push_back({{site.site_index}, site.load});
  }
  for (const auto& [first, second] : rank_site_pairs(visits)) {
    District& kept = districts[district_indexes[first]];
    District& merged = districts[district_indexes[second]];
    if (&kept != &merged && kept.load + merged.load <= load_max) {
      kept.load += merged.load;
      for (const std::size_t site_index : std::exchange(merged, {}).site_indexes) {
        kept.site_indexes.push_back(site_index);
        district_indexes[site_index] = district_indexes[first];
      }
    }
  }
  std::ranges::stable_sort(districts, std::greater{}, &District::load);
  return districts;
}

/// Gives each district to the host that is furthest below its share of the load.
void assign_districts(std::span<const LoadedSite> sites, std::span<const NearestSites> visits,
                      std::span<const Host> hosts, std::vector<std::size_t>& site_hosts) {
  const std::vector<std::size_t> host_indexes = select_hosts(hosts, HostRole::district);
  const double total_load = std::transform_reduce(sites.begin(), sites.end(), 0.0, std::plus{},
                                                  [](const LoadedSite& site) { return site.load; });
  const double total_weight = std::transform_reduce(host_indexes.begin(), host_indexes.end(), 0.0, std::plus{},
                                                    [&](std::size_t index) { return hosts[index].weight; });
  std::vector<double> host_loads(hosts.size());
  for (const District& district :
       form_districts(sites, visits, district_load_ratio_max * total_load / host_indexes.size())) {
    const std::size_t host_index = std::ranges::min(host_indexes, {}, [&](std::size_t index) {
      return host_loads[index] - total_load * hosts[index].weight / total_weight;
    });
    host_loads[host_index] += district.load;
    for (const std::size_t site_index : district.site_indexes) {
      site_hosts[site_index] = host_index;
    }
  }
}

/// Moves sites to the hosts of role edge, at evenly spaced ranks of load.
void assign_edge_hosts(std::span<LoadedSite> sites, std::span<const Host> hosts, std::vector<std::size_t>& site_hosts) {
  std::vector<std::size_t> slots;
  for (const std::size_t host_index : select_hosts(hosts, HostRole::edge)) {
    slots.insert(slots.end(), static_cast<std::size_t>(std::ceil(sites_per_edge_host * hosts[host_index].weight)),
                 host_index);
  }
  std::ranges::stable_sort(sites, {}, &LoadedSite::load);
  for (std::size_t slot = 0; slot < slots.size(); ++slot) {
    site_hosts[sites[(2 * slot + 1) * sites.size() / (2 * slots.size())].site_index] = slots[slot];
  }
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

std::vector<std::size_t> select_hosts(std::span<const Host> hosts, HostRole role) {
  std::vector<std::size_t> indexes(hosts.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::erase_if(indexes, [&](std::size_t index) { return hosts[index].role != role; });
  return indexes;
}

Placement compute_placement(const Scenario& scenario, std::span<const Host> hosts) {
  const std::vector<std::size_t> district_hosts = select_hosts(hosts, HostRole::district);
  const std::vector<std::size_t> dedicated_hosts = select_hosts(hosts, HostRole::logic);
  const std::vector<std::size_t>& logic_hosts = dedicated_hosts.empty() ? district_hosts : dedicated_hosts;
  Placement placement{.site_hosts = std::vector<std::size_t>(scenario.sites.size())};
  for (std::size_t logic_index = 0; logic_index < scenario.logic_voters + scenario.logic_learners; ++logic_index) {
    placement.logic_hosts.push_back(logic_hosts[logic_index % logic_hosts.size()]);
  }

  std::vector<LoadedSite> sites;
  sites.reserve(scenario.sites.size());
  for (const ScenarioSite& site : scenario.sites) {
    sites.push_back({sites.size(), scenario.get_projection().project(site.position)});
  }
  std::vector<NearestSites> visits;
  visits.reserve(scenario.players.size());
  for (const ScenarioPlayer& player : scenario.players) {
    visits.push_back(sample_nearest_sites(scenario, player, sites));
  }
  assign_districts(sites, visits, hosts, placement.site_hosts);
  for (NearestSites districts : visits) {
    std::ranges::transform(districts, districts.begin(), [&](std::size_t site) { return placement.site_hosts[site]; });
    placement.player_hosts.push_back(
        std::ranges::max(districts, {}, [&](std::size_t host) { return std::ranges::count(districts, host); }));
  }
  assign_edge_hosts(sites, hosts, placement.site_hosts);
  return placement;
}

}  // namespace twinrender
