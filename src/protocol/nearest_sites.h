#pragma once

#include "protocol/site.h"

namespace twinrender {

/// The entries of a SiteList that have one position, which are the servers of one site.
struct NearbySite {
  PlanePosition position;
  std::size_t index = 0;  ///< Of the first server in the SiteList.
  std::size_t server_count = 1;
};

/// Returns up to count_max sites, nearest to center first. It scans all of servers.
[[nodiscard]] std::vector<NearbySite> find_nearest_sites(const SiteList& servers, const Projection& projection,
                                                         PlanePosition center, std::size_t count_max);

/// Returns the distance from the origin of projection within which an edge there lists all servers to its clients. It
/// is that of the 21st site, or infinite.
[[nodiscard]] double compute_listing_radius_m(const SiteList& servers, const Projection& projection);

}  // namespace twinrender
