#include "protocol/site_listing.h"

#include <absl/container/flat_hash_map.h>

#include <bit>
#include <map>
#include <optional>
#include <set>

#include "protocol/nearest_sites.h"
#include "protocol/text_random.h"

namespace twinrender {
namespace {

constexpr std::size_t login_site_count = 8;
constexpr std::size_t login_server_count_max = 64;
/// If a third of all sites fail, all of a sample of this size do with a probability of 2e-6.
constexpr std::size_t uniform_sample_size = 12;
constexpr std::size_t compass_direction_count = 8;
/// A handover is overdue once another site is this much closer.
constexpr double overdue_margin_m = 50;
/// Between two rays, the site that a ray has found is at most 5 m per km farther than the nearest one.
constexpr std::size_t ray_count = 64;
/// Twice what a handover probes.
constexpr std::size_t adjacent_server_count_max = 8;
/// Covers an edge whose arithmetic rounds a distance differently than its feed node's.
constexpr double radius_margin_m = 1;

/// A pseudorandom value that identifies a site. A sample takes the lowest, so a change of the directory alters it
/// only by the changed site.
using SiteRank = std::uint64_t;
/// How many servers to list, by site.
using ServerQuotas = absl::flat_hash_map<SiteRank, std::size_t>;

struct ProjectedServer {
  PlanePosition position;
  double distance_m = 0;
  SiteRank site_rank = 0;
};

SiteRank compute_site_rank(GeoPosition position, std::uint64_t seed) {
  // Adding 0 gives -0 the bits of 0.
  return SeededRandom(SeededRandom(seed, std::bit_cast<std::uint64_t>(position.latitude + 0.0))(),
                      std::bit_cast<std::uint64_t>(position.longitude + 0.0))();
}

std::vector<ProjectedServer> project_servers(const SiteList& servers, const Projection& projection,
                                             std::uint64_t seed) {
  std::vector<ProjectedServer> projected_servers;
  projected_servers.reserve(servers.size());
  for (const SiteDescriptor& server : servers) {
    const PlanePosition position = projection.project(server.position);
    projected_servers.push_back({position, get_distance_m(position, {}), compute_site_rank(server.position, seed)});
  }
  return projected_servers;
}

/// Returns the component of position along one of ray_count evenly spread directions.
double project_on_ray(PlanePosition position, std::size_t ray_index) {
  static const std::array directions = [] {
    std::array<PlanePosition, ray_count> unit_vectors;
    for (std::size_t index = 0; index < ray_count; ++index) {
      const double angle = 2 * std::numbers::pi * static_cast<double>(index) / ray_count;
      unit_vectors[index] = {std::cos(angle), std::sin(angle)};
    }
    return unit_vectors;
  }();
  return position.east_m * directions[ray_index].east_m + position.north_m * directions[ray_index].north_m;
}

void raise_quota(ServerQuotas& quotas, SiteRank site_rank, std::size_t server_count) {
  quotas[site_rank] = std::max(quotas[site_rank], server_count);
}

/// Samples the sites that are not in quotas: uniformly, which leads out of a region of any shape and spreads its
/// players; one per doubling of the distance, for a near alternative; and the outermost in each compass direction, for
/// the few sites outside a district that has nearly all.
void add_distant_sites(const std::vector<ProjectedServer>& servers, ServerQuotas& quotas) {
  std::set<SiteRank> uniform_sample;
  std::map<int, SiteRank> ring_samples;
  std::array<std::optional<std::pair<double, SiteRank>>, compass_direction_count> outermost_sites;
  for (const auto& [position, distance_m, site_rank] : servers) {
    if (quotas.contains(site_rank) || std::isnan(distance_m)) {
      continue;
    }
    if (uniform_sample.size() < uniform_sample_size || site_rank < *uniform_sample.rbegin()) {
      uniform_sample.insert(site_rank);
      if (uniform_sample.size() > uniform_sample_size) {
        uniform_sample.erase(*uniform_sample.rbegin());
      }
    }
    SiteRank& ring_sample = ring_samples.try_emplace(std::ilogb(distance_m), site_rank).first->second;
    ring_sample = std::min(ring_sample, site_rank);
    for (std::size_t index = 0; index < compass_direction_count; ++index) {
      const double along_m = project_on_ray(position, index * ray_count / compass_direction_count);
      outermost_sites[index] = std::max(outermost_sites[index], std::optional(std::pair(along_m, site_rank)));
    }
  }
  for (const SiteRank site_rank : uniform_sample) {
    raise_quota(quotas, site_rank, 1);
  }
  for (const auto& [ring, site_rank] : ring_samples) {
    raise_quota(quotas, site_rank, 1);
  }
  for (const auto& outermost_site : outermost_sites) {
    if (outermost_site) {
      raise_quota(quotas, outermost_site->second, 1);
    }
  }
}

/// Adds, for each ray from the origin, the first site to become overdue_margin_m closer than the origin. Unlike the
/// neighbors of the Voronoi cell, these include the sites behind a cluster that is too tight for a handover.
void add_adjacent_sites(std::vector<ProjectedServer> servers, double near_radius_m, ServerQuotas& quotas) {
  constexpr double infinity = std::numeric_limits<double>::infinity();
  std::array<std::pair<double, SiteRank>, ray_count> hits;
  hits.fill({infinity, 0});
  double length_max_m = infinity;
  // The near sites usually end every ray, which rules out most others by their distance alone.
  std::ranges::partition(servers, [&](const ProjectedServer& server) { return server.distance_m <= near_radius_m; });
  for (const auto& [position, distance_m, site_rank] : servers) {
    if (distance_m > 2 * length_max_m) {
      continue;
    }
    for (std::size_t index = 0; index < ray_count; ++index) {
      const double along_m = project_on_ray(position, index);
      if (along_m > overdue_margin_m) {
        // Solves length_m - |length_m * direction - position| = overdue_margin_m.
        const double length_m =
            (distance_m * distance_m - overdue_margin_m * overdue_margin_m) / (2 * (along_m - overdue_margin_m));
        hits[index] = std::min(hits[index], {length_m, site_rank});
      }
    }
    length_max_m = std::ranges::max(hits).first;
  }
  for (const auto& [length_m, site_rank] : hits) {
    if (length_m < infinity) {
      raise_quota(quotas, site_rank, adjacent_server_count_max);
    }
  }
}

/// Returns the indexes of the servers whose site satisfies is_included, each with its index in a random order of its
/// site's servers.
std::vector<std::pair<std::size_t, std::size_t>> number_siblings(const SiteList& servers, std::uint64_t seed,
                                                                 const auto& is_included) {
  std::vector<std::tuple<SiteRank, std::uint64_t, std::size_t>> ranking;
  for (std::size_t index = 0; index < servers.size(); ++index) {
    if (const SiteRank site_rank = compute_site_rank(servers[index].position, seed); is_included(site_rank)) {
      ranking.emplace_back(site_rank, create_text_random(seed, servers[index].id)(), index);
    }
  }
  std::ranges::sort(ranking);
  std::vector<std::pair<std::size_t, std::size_t>> numbers;
  for (std::size_t row = 0; row < ranking.size(); ++row) {
    const bool is_sibling = row > 0 && std::get<0>(ranking[row]) == std::get<0>(ranking[row - 1]);
    numbers.emplace_back(std::get<2>(ranking[row]), is_sibling ? numbers.back().second + 1 : 0);
  }
  return numbers;
}

SiteList collect_servers(const SiteList& directory, std::uint64_t seed, const ServerQuotas& quotas) {
  std::vector numbers = number_siblings(directory, seed, [&](SiteRank rank) { return quotas.contains(rank); });
  std::ranges::sort(numbers);
  SiteList servers;
  for (const auto& [index, sibling_index] : numbers) {
    if (sibling_index < quotas.at(compute_site_rank(directory[index].position, seed))) {
      servers.push_back(directory[index]);
    }
  }
  return servers;
}

}  // namespace

SiteList select_edge_servers(const SiteList& directory, GeoPosition center) {
  const Projection projection(center);
  const std::uint64_t seed = compute_site_rank(center, 0);
  const double radius_m = compute_listing_radius_m(directory, projection) + radius_margin_m;
  std::vector<ProjectedServer> servers = project_servers(directory, projection, seed);
  ServerQuotas quotas;
  for (const ProjectedServer& server : servers) {
    if (server.distance_m <= radius_m) {
      raise_quota(quotas, server.site_rank, directory.size());
    }
  }
  add_distant_sites(servers, quotas);
  add_adjacent_sites(std::move(servers), radius_m, quotas);
  return collect_servers(directory, seed, quotas);
}

SiteList select_login_servers(const SiteList& directory, GeoPosition position, std::uint64_t seed) {
  const Projection projection(position);
  std::vector<NearbySite> nearest_sites = find_nearest_sites(directory, projection, {}, login_site_count);
  // The small sites leave the rest of their equal shares to the large ones.
  std::ranges::stable_sort(nearest_sites, {}, &NearbySite::server_count);
  ServerQuotas quotas;
  std::size_t remaining_count = login_server_count_max;
  for (const NearbySite& site : nearest_sites) {
    const std::size_t count = std::min(site.server_count, remaining_count / (nearest_sites.size() - quotas.size()));
    raise_quota(quotas, compute_site_rank(directory[site.index].position, seed), count);
    remaining_count -= count;
  }
  add_distant_sites(project_servers(directory, projection, seed), quotas);
  return collect_servers(directory, seed, quotas);
}

SiteList shuffle_servers(const SiteList& servers, std::uint64_t seed) {
  std::vector numbers = number_siblings(servers, seed, [](SiteRank) { return true; });
  std::ranges::stable_sort(numbers, {}, &std::pair<std::size_t, std::size_t>::second);
  SiteList shuffled_servers;
  shuffled_servers.reserve(servers.size());
  for (const auto& [index, sibling_index] : numbers) {
    shuffled_servers.push_back(servers[index]);
  }
  return shuffled_servers;
}

}  // namespace twinrender
