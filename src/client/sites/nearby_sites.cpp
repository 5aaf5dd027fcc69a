#include "client/sites/nearby_sites.h"

namespace twinrender {

void NearbySiteCache::move_center(const SiteList& sites, const Projection& projection, PlanePosition center) {
  if (!sites_.empty() && get_distance_m(center, center_) <= valid_radius_m_) {
    return;
  }
  sites_ = find_nearest_sites(sites, projection, center, site_count_max);
  center_ = center;
  if (!sites_.empty()) {
    // An uncached site can become the nearest after half of this spread. A third leaves room for prediction.
    const double spread_m =
        get_distance_m(center, sites_.back().position) - get_distance_m(center, sites_.front().position);
    valid_radius_m_ = spread_m / 3;
  }
}

}  // namespace twinrender
