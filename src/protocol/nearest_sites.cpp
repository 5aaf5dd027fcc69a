#include "protocol/nearest_sites.h"

#include <algorithm>
#include <limits>

namespace twinrender {

std::vector<NearbySite> find_nearest_sites(const SiteList& servers, const Projection& projection, PlanePosition center,
                                           std::size_t count_max) {
  std::vector<NearbySite> nearest;
  nearest.reserve(std::min(count_max, servers.size()) + 1);
  const auto get_squared_distance = [&](const NearbySite& site) { return get_squared_length(site.position - center); };
  double squared_distance_max = std::numeric_limits<double>::infinity();
  for (std::size_t index = 0; index < servers.size(); ++index) {
    const NearbySite site{projection.project(servers[index].position), index};
    const double squared_distance = get_squared_distance(site);
    if (std::isnan(squared_distance) || squared_distance > squared_distance_max) {
      continue;
    }
    const auto equidistant = std::ranges::equal_range(nearest, squared_distance, {}, get_squared_distance);
    const auto known = std::ranges::find(equidistant, servers[index].position,
                                         [&](const NearbySite& other) { return servers[other.index].position; });
    if (known != equidistant.end()) {
      ++known->server_count;
      continue;
    }
    nearest.insert(equidistant.end(), site);
    if (nearest.size() > count_max) {
      squared_distance_max = get_squared_distance(nearest.back());
      nearest.pop_back();
    }
  }
  return nearest;
}

double compute_listing_radius_m(const SiteList& servers, const Projection& projection) {
  // More than a client caches.
  constexpr std::size_t listed_site_count = 20;
  const std::vector<NearbySite> sites = find_nearest_sites(servers, projection, {}, listed_site_count + 1);
  return sites.size() > listed_site_count ? get_distance_m(sites.back().position, {})
                                          : std::numeric_limits<double>::infinity();
}

}  // namespace twinrender
