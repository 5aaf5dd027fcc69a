#pragma once

#include <span>

#include "protocol/site.h"

namespace twinrender {

struct NearbySite {
  PlanePosition position;
  std::size_t index = 0;  ///< In the SiteList.
};

/// Returns up to count_max sites, nearest to center first. It scans all of sites.
[[nodiscard]] std::vector<NearbySite> find_nearest_sites(const SiteList& sites, const Projection& projection,
                                                         PlanePosition center, std::size_t count_max);

/// Caches the sites around one player, so that the list is scanned only after the player has moved some distance.
class NearbySiteCache {
 public:
  static constexpr std::size_t site_count_max = 16;

  /// Scans sites if the cache is empty, or if the site nearest to center may be missing from it.
  void update(const SiteList& sites, const Projection& projection, PlanePosition center);
  void clear() { sites_.clear(); }
  [[nodiscard]] std::span<const NearbySite> get_sites() const { return sites_; }

 private:
  std::vector<NearbySite> sites_;
  PlanePosition center_;
  double valid_radius_m_ = 0;
};

}  // namespace twinrender
