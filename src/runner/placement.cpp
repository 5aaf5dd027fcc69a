#include "runner/placement.h"

#include <numeric>

#include "history/definitions.h"

namespace twinrender {
namespace {

constexpr std::size_t samples_per_player = 8;
/// For a host of role edge and weight 1.
constexpr double sites_per_edge_host = 4;
/// The expected load of a site without players, in player-seconds. It spreads idle sites too.
constexpr double idle_site_load = 1;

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

/// Ties go by site_index, so that the order does not depend on the standard library.
void sort_sites(std::span<LoadedSite> sites, const auto& get_key) {
  std::ranges::sort(sites, {}, [&](const LoadedSite& site) { return std::pair(get_key(site), site.site_index); });
}

void sort_along_longer_axis(std::span<LoadedSite> sites) {
  const auto get_east = [](const LoadedSite& site) { return site.position.east_m; };
  const auto get_north = [](const LoadedSite& site) { return site.position.north_m; };
  const auto get_extent = [&](auto get_coordinate) {
    const auto [first, last] = std::ranges::minmax(sites, {}, get_coordinate);
    return get_coordinate(last) - get_coordinate(first);
  };
  if (get_extent(get_east) >= get_extent(get_north)) {
    sort_sites(sites, get_east);
  } else {
    sort_sites(sites, get_north);
  }
}

/// Recursive coordinate bisection.
void assign_districts(std::span<LoadedSite> sites, std::span<const std::size_t> host_indexes,
                      std::span<const Host> hosts, std::vector<std::size_t>& site_hosts) {
  if (host_indexes.size() == 1 || sites.empty()) {
    for (const LoadedSite& site : sites) {
      site_hosts[site.site_index] = host_indexes.front();
    }
    return;
  }
  const auto sum_weights = [&](std::span<const std::size_t> indexes) {
    return std::transform_reduce(indexes.begin(), indexes.end(), 0.0, std::plus{},
                                 [&](std::size_t index) { return hosts[index].weight; });
  };
  const std::span first_hosts = host_indexes.first(host_indexes.size() / 2);
  double remaining_load = std::transform_reduce(sites.begin(), sites.end(), 0.0, std::plus{},
                                                [](const LoadedSite& site) { return site.load; }) *
                          sum_weights(first_hosts) / sum_weights(host_indexes);
  sort_along_longer_axis(sites);
  std::size_t first_count = 0;
  for (; first_count < sites.size() && sites[first_count].load / 2 < remaining_load; ++first_count) {
    remaining_load -= sites[first_count].load;
  }
  assign_districts(sites.first(first_count), first_hosts, hosts, site_hosts);
  assign_districts(sites.subspan(first_count), host_indexes.subspan(first_hosts.size()), hosts, site_hosts);
}

/// Moves sites to the hosts of role edge, at evenly spaced ranks of load.
void assign_edge_hosts(std::span<LoadedSite> sites, std::span<const Host> hosts, std::vector<std::size_t>& site_hosts) {
  std::vector<std::size_t> slots;
  for (const std::size_t host_index : select_hosts(hosts, HostRole::edge)) {
    slots.insert(slots.end(), static_cast<std::size_t>(std::ceil(sites_per_edge_host * hosts[host_index].weight)),
                 host_index);
  }
  sort_sites(sites, [](const LoadedSite& site) { return site.load; });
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
  assign_districts(sites, district_hosts, hosts, placement.site_hosts);
  for (NearestSites districts : visits) {
    std::ranges::transform(districts, districts.begin(), [&](std::size_t site) { return placement.site_hosts[site]; });
    placement.player_hosts.push_back(
        std::ranges::max(districts, {}, [&](std::size_t host) { return std::ranges::count(districts, host); }));
  }
  assign_edge_hosts(sites, hosts, placement.site_hosts);
  return placement;
}

}  // namespace twinrender
