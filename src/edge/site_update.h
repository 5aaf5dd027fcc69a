#pragma once

#include "edge/edge_view.h"

namespace twinrender {

/// Encodes the SiteUpdate with as many of the sites nearest to center as one datagram holds.
[[nodiscard]] EncodedSiteUpdate encode_site_update(GeoPosition center, SiteList sites, const SiteStalls& stalls,
                                                   const std::vector<Hotspot>& hotspots);

}  // namespace twinrender
