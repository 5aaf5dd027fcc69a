#pragma once

#include "edge/edge_view.h"

namespace twinrender {

/// Encodes all servers of the sites nearest to center, in pages of one datagram.
[[nodiscard]] EncodedSiteUpdate encode_site_update(GeoPosition center, const SiteList& servers,
                                                   const SiteStalls& stalls, const std::vector<Hotspot>& hotspots,
                                                   Tick corrected_tick = 0);

}  // namespace twinrender
