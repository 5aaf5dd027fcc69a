#include "daemon/login_directory.h"

#include <gmock/gmock.h>

namespace twinrender {
namespace {

TEST(LoginDirectory, omits_an_expired_server_only_beside_a_live_sibling) {
  const RegisterSiteCommand live_server{.site = {"live", {1, 1}}, .boot_id = 1};
  SiteRegistry registry;
  registry.apply_command(RegisterSiteCommand{.site = {"dead-sibling", {1, 1}}, .boot_id = 2});
  registry.apply_command(RegisterSiteCommand{.site = {"dead-site", {2, 2}}, .boot_id = 3});
  for (std::uint64_t count = 0; count < site_lease_entry_count; ++count) {
    registry.begin_entry();
    registry.apply_command(live_server);
  }
  std::vector<std::string> site_ids;
  for (const RegisterSiteCommand& registration : list_advertised_registrations(registry)) {
    site_ids.push_back(registration.site.id);
  }
  EXPECT_THAT(site_ids, testing::UnorderedElementsAre("live", "dead-site"));
}

}  // namespace
}  // namespace twinrender
