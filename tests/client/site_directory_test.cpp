#include "client/sites/site_directory.h"

#include <gmock/gmock.h>

namespace twinrender {
namespace {

SiteDescriptor create_site(const std::string& id, double latitude) {
  return {id, {latitude, 0}};
}

TEST(SiteDirectory, replaces_only_the_sites_inside_the_radius) {
  const SiteList sites{create_site("kept", 0), create_site("removed", 0.001), create_site("distant", 1)};
  const SiteUpdate update{.radius_m = 500, .sites = {create_site("kept", 0), create_site("added", 0.002)}};
  const auto merged = merge_site_update(sites, update);
  ASSERT_NE(merged, nullptr);
  EXPECT_THAT(*merged, testing::UnorderedElementsAre(sites[0], sites[2], update.sites[1]));
  EXPECT_EQ(merge_site_update(*merged, update), nullptr);
}

}  // namespace
}  // namespace twinrender
