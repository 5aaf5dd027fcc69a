#include "client/sites/nearby_sites.h"

#include <algorithm>
#include <limits>

namespace twinrender {
namespace {

/// Bounds the scan rate where all cached sites are equally far away, and so equally good.
constexpr double valid_radius_min_m = 25;

}  // namespace

std::vector<NearbySite> find_nearest_sites(const SiteList& sites, const Projection& projection, PlanePosition center,
                                           std::size_t count_max) {
  std::vector<NearbySite> nearest;
  nearest.reserve(std::min(count_max, sites.size()) + 1);
  const auto get_squared_distance = [&](const NearbySite& site) { return get_squared_length(site.position - center); };
  double squared_distance_max = std::numeric_limits<double>::infinity();
  for (std::size_t index = 0; index < sites.size(); ++index) {
    const NearbySite site{projection.project(sites[index].position), index};
    const double squared_distance = get_squared_distance(site);
    if (squared_distance < squared_distance_max) {
      nearest.insert(std::ranges::upper_bound(nearest, squared_distance, {}, get_squared_distance), site);
      if (nearest.size() > count_max) {
        squared_distance_max = get_squared_distance(nearest.back());
        nearest.pop_back();
      }
    }
  }
  return nearest;
}

void NearbySiteCache::update(const SiteList& sites, const Projection& projection, PlanePosition center) {
  if (!sites_.empty() && get_distance_m(center, center_) <= valid_radius_m_) {
    return;
  }
  sites_ = find_nearest_sites(sites, projection, center, site_count_max);
  center_ = center;
  if (!sites_.empty()) {
    // An uncached site can become the nearest after half of this spread. A third leaves room for prediction.
    const double spread_m =
        get_distance_m(center, sites_.back().position) - get_distance_m(center, sites_.front().position);
    valid_radius_m_ = std::max(spread_m / 3, valid_radius_min_m);
  }
}

}  // namespace twinrender
