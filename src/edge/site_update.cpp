#include "edge/site_update.h"

#include <isa-l/crc.h>

#include <algorithm>
#include <limits>

#include "protocol/nearest_sites.h"
#include "protocol/site_listing.h"
#include "protocol/stream_messages.h"
#include "protocol/wire.h"

namespace twinrender {
namespace {

std::size_t get_encoded_size(const SiteDescriptor& server) {
  static const std::size_t empty_size = encode_message(DownlinkMessage{SiteUpdate{}}).size();
  return encode_message(DownlinkMessage{SiteUpdate{.sites = {server}}}).size() - empty_size;
}

void append_page(SiteUpdate update, EncodedSiteUpdate& encoded) {
  // Only the last checksum covers the stalls, so that their changes do not restart a client's paging.
  const Bytes content =
      encode_message(DownlinkMessage{update.is_last_page ? update : SiteUpdate{.sites = update.sites}});
  update.checksum =
      crc32_gzip_refl(encoded.pages.empty() ? 0 : encoded.pages.back().checksum, content.data(), content.size());
  encoded.pages.push_back({update.checksum, encode_message(DownlinkMessage{update})});
}

}  // namespace

EncodedSiteUpdate encode_site_update(GeoPosition center, const SiteList& servers, const SiteStalls& stalls,
                                     const std::vector<Hotspot>& hotspots, Tick corrected_tick) {
  const double radius_m = compute_listing_radius_m(servers, Projection(center));
  SiteList listed_servers = select_edge_servers(servers, center);
  std::ranges::sort(listed_servers, {}, &SiteDescriptor::id);

  EncodedSiteUpdate encoded;
  // The margin keeps the omitted sites outside the radius when the client rounds its distance differently.
  SiteUpdate update{.checksum = std::numeric_limits<std::uint32_t>::max(),
                    .center = center,
                    .radius_m = radius_m - 1,
                    .stalls = stalls,
                    .hotspots = hotspots,
                    .is_last_page = false,
                    .corrected_tick = corrected_tick};
  const std::size_t empty_page_size = encode_message(DownlinkMessage{update}).size();
  std::size_t page_size = empty_page_size;
  for (SiteDescriptor& server : listed_servers) {
    const std::size_t server_size = get_encoded_size(server);
    if (page_size + server_size > stream_plaintext_size_max) {
      append_page(update, encoded);
      update.is_first_page = false;
      update.sites.erase(update.sites.begin(), update.sites.end() - 1);
      page_size = empty_page_size + get_encoded_size(update.sites.back());
    }
    page_size += server_size;
    update.sites.push_back(std::move(server));
  }
  update.is_last_page = true;
  append_page(std::move(update), encoded);
  return encoded;
}

}  // namespace twinrender
