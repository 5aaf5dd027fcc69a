#pragma once

#include "edge/edge_view.h"

namespace twinrender {

/// Encodes those of servers that select_edge_servers() returns, in pages of one datagram.
[[nodiscard]] EncodedSiteUpdate encode_site_update(GeoPosition center, const SiteList& servers,
                                                   const SiteStalls& stalls, const std::vector<Hotspot>& hotspots,
                                                   Tick corrected_tick = 0);

}  // namespace twinrender
