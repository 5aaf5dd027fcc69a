#include "edge/site_update.h"

#include <gmock/gmock.h>

#include "client/sites/site_directory.h"
#include "protocol/site_listing.h"

namespace twinrender {
namespace {

/// Returns 100 servers at the origin, and one at each of 30 sites to the north.
SiteList create_servers(std::size_t id_size) {
  SiteList servers;
  for (int index = 0; index < 130; ++index) {
    servers.push_back({fmt::format("{:0{}}", index, id_size), {0.001 * std::max(index - 99, 0), 0}});
  }
  return servers;
}

/// Returns the list of a client that starts with known_servers and receives every page.
SiteList receive_pages(SiteList known_servers, const EncodedSiteUpdate& encoded) {
  for (const auto* page = encoded.find_next_page(0); page != nullptr; page = encoded.find_next_page(page->checksum)) {
    EXPECT_LE(page->message.size(), stream_plaintext_size_max);
    const auto update = std::get<SiteUpdate>(decode_message<DownlinkMessage>(page->message).value());
    if (const auto merged = merge_site_update(known_servers, update)) {
      known_servers = *merged;
    }
  }
  return known_servers;
}

TEST(SiteUpdate, pages_carry_every_server_of_the_20_nearest_sites) {
  for (const std::size_t id_size : {std::size_t{3}, site_id_size_max}) {
    const SiteList servers = create_servers(id_size);
    const SiteList received_servers = receive_pages({}, encode_site_update({}, servers, {}, {}));
    EXPECT_THAT(received_servers, testing::IsSupersetOf(servers.begin(), servers.begin() + 119));
    EXPECT_THAT(received_servers, testing::UnorderedElementsAreArray(select_edge_servers(servers, {})));
  }
}

TEST(SiteUpdate, pages_remove_exactly_the_servers_that_no_longer_exist) {
  const SiteList servers = create_servers(3);
  SiteList known_servers = servers;
  known_servers.push_back({.id = "!"});
  for (const SiteDescriptor& server : std::span(servers).first(100)) {
    known_servers.push_back({.id = server.id + "-removed"});
  }
  EXPECT_THAT(receive_pages(known_servers, encode_site_update({}, servers, {}, {})),
              testing::UnorderedElementsAreArray(servers));
}

}  // namespace
}  // namespace twinrender
