// Which servers of the directory a client is told of. See journal/site-lists.md.
#pragma once

#include "protocol/site.h"

namespace twinrender {

/// Returns the servers that an edge at center holds and lists to its clients, in the order of directory: all up to
/// compute_listing_radius_m(), some of each site that a player who leaves the edge reaches first, and a sample of
/// distant sites. Any subset of directory that contains the result gives the same result.
[[nodiscard]] SiteList select_edge_servers(const SiteList& directory, GeoPosition center);

/// Returns the servers that a login at position lists, in the order of directory: up to 64 of the 8 nearest sites, and
/// a sample of distant sites. Each seed gives another sample.
[[nodiscard]] SiteList select_login_servers(const SiteList& directory, GeoPosition position, std::uint64_t seed);

/// Returns servers in a random order in which each site occurs once before any occurs again.
[[nodiscard]] SiteList shuffle_servers(const SiteList& servers, std::uint64_t seed);

}  // namespace twinrender
