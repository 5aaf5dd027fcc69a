#include "edge/site_update.h"

#include <isa-l/crc.h>

#include <algorithm>
#include <limits>

#include "protocol/stream_messages.h"
#include "protocol/wire.h"

namespace twinrender {

EncodedSiteUpdate encode_site_update(GeoPosition center, SiteList sites, const SiteStalls& stalls,
                                     const std::vector<Hotspot>& hotspots) {
  const Projection projection(center);
  const auto get_distance = [&](const SiteDescriptor& site) {
    return get_distance_m(projection.project(site.position), {});
  };
  std::ranges::stable_sort(sites, {}, get_distance);

  SiteUpdate update{
      .center = center, .radius_m = std::numeric_limits<double>::infinity(), .stalls = stalls, .hotspots = hotspots};
  std::size_t size = encode_message(DownlinkMessage{update}).size();
  for (SiteDescriptor& site : sites) {
    size += encode_message(site).size();
    if (size > stream_plaintext_size_max) {
      // The margin keeps the omitted site outside the radius when the client rounds its distance differently.
      update.radius_m = get_distance(site) - 1;
      break;
    }
    update.sites.push_back(std::move(site));
  }
  const Bytes content = encode_message(update);
  update.checksum = crc32_gzip_refl(0, content.data(), content.size());
  return {update.checksum, encode_message(DownlinkMessage{update})};
}

}  // namespace twinrender
