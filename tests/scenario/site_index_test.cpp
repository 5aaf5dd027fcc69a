#include "scenario/site_index.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "scenario/generator/random_stream.h"

namespace twinrender {
namespace {

TEST(SiteIndex, agrees_with_a_scan_of_all_sites) {
  RandomStream random(1);
  for (const std::size_t site_count : {1, 2, 300}) {
    std::vector<PlanePosition> sites(site_count);
    std::ranges::generate(sites, [&] { return random.draw_offset(2000); });
    sites.back() = sites.front();
    const auto scan_sites = [&](PlanePosition position) -> std::size_t {
      return std::ranges::min_element(sites, {},
                                      [&](PlanePosition site) { return get_squared_length(site - position); }) -
             sites.begin();
    };
    const SiteIndex index(sites);
    for (int count = 0; count < 1000; ++count) {
      const PlanePosition position = random.draw_offset(3000);
      const SiteIndex::Nearest nearest = index.find_nearest(position);
      ASSERT_EQ(nearest.index, scan_sites(position));
      ASSERT_EQ(nearest.index,
                scan_sites(position + make_polar_offset(std::min(nearest.valid_radius_m, 1e4), random.draw_angle())));
      ASSERT_EQ(index.list_within(position, 500).size(),
                std::ranges::count_if(sites, [&](PlanePosition site) { return get_distance_m(site, position) < 500; }));
    }
  }
}

}  // namespace
}  // namespace twinrender
