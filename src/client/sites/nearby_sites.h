#pragma once

#include <span>

#include "protocol/nearest_sites.h"

namespace twinrender {

/// Caches the sites around one player, so that the list is scanned only after the player has moved some distance.
class NearbySiteCache {
 public:
  static constexpr std::size_t site_count_max = 16;

  /// Scans sites if the cache is empty, or if the site nearest to center may be missing from it.
  void move_center(const SiteList& sites, const Projection& projection, PlanePosition center);
  void clear() { sites_.clear(); }
  [[nodiscard]] std::span<const NearbySite> get_sites() const { return sites_; }

 private:
  std::vector<NearbySite> sites_;
  PlanePosition center_;
  double valid_radius_m_ = 0;
};

}  // namespace twinrender
