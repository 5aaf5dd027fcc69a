#include "protocol/site_listing.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <set>

#include "support/uneven_city.h"

namespace twinrender {
namespace {

const Projection projection(uneven_city_origin);

SiteList create_directory(const std::vector<PlanePosition>& positions, std::size_t servers_per_site = 1) {
  SiteList servers;
  for (const PlanePosition position : positions) {
    for (std::size_t index = 0; index < servers_per_site; ++index) {
      servers.push_back({fmt::format("s{}", servers.size()), projection.unproject(position)});
    }
  }
  return servers;
}

double measure_distance_m(const SiteDescriptor& server, PlanePosition position) {
  return get_distance_m(projection.project(server.position), position);
}

double find_least_distance_m(const SiteList& servers, PlanePosition position) {
  const auto get_distance = [&](const SiteDescriptor& server) { return measure_distance_m(server, position); };
  return get_distance(*std::ranges::min_element(servers, {}, get_distance));
}

TEST(SiteListing, lists_do_not_grow_with_the_city) {
  for (const std::size_t site_count : {300, 3000}) {
    const SiteList directory = create_directory(create_uneven_city(site_count, 1));
    for (std::size_t index = 0; index < 100; ++index) {
      EXPECT_LE(select_edge_servers(directory, directory[index].position).size(), 72U) << "index=" << index;
      EXPECT_LE(select_login_servers(directory, directory[index].position, index).size(), 36U) << "index=" << index;
    }
  }
}

TEST(SiteListing, every_list_leads_out_of_any_100_neighboring_sites) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    SiteList directory = create_directory(create_uneven_city(300, seed));
    std::vector<SiteList> lists;
    for (const SiteDescriptor& server : directory) {
      lists.push_back(select_edge_servers(directory, server.position));
      lists.push_back(select_login_servers(directory, server.position, lists.size()));
    }
    for (const PlanePosition center : create_uneven_city(30, seed + 100)) {
      const auto get_distance = [&](const SiteDescriptor& server) { return measure_distance_m(server, center); };
      std::ranges::sort(directory, {}, get_distance);
      const double radius_m = get_distance(directory[99]);
      for (const SiteList& servers : lists) {
        ASSERT_GE(std::ranges::count_if(servers, [&](const auto& server) { return get_distance(server) > radius_m; }),
                  3)
            << "seed=" << seed;
      }
    }
  }
}

TEST(SiteListing, every_list_has_the_only_site_outside_a_district) {
  std::vector<PlanePosition> positions;
  for (int row = 0; row < 10; ++row) {
    for (int column = 0; column < 10; ++column) {
      positions.push_back({-100.0 * column, 100.0 * row - 450});
    }
  }
  positions.push_back({500, 0});
  const SiteList directory = create_directory(positions);
  for (const SiteDescriptor& server : directory) {
    EXPECT_EQ(select_edge_servers(directory, server.position).back().id, directory.back().id) << server.id;
    EXPECT_EQ(select_login_servers(directory, server.position, 1).back().id, directory.back().id) << server.id;
  }
}

// A client hands over for a gain of about 30 m.
TEST(SiteListing, an_edge_lists_a_destination_wherever_a_handover_is_overdue) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    const SiteList directory = create_directory(create_uneven_city(300, seed));
    SeededRandom random(seed);
    for (const SiteDescriptor& edge : directory) {
      const SiteList servers = select_edge_servers(directory, edge.position);
      for (int index = 0; index < 20; ++index) {
        const double deviation_m = random.draw_exponential(300);
        const PlanePosition position = projection.project(edge.position) +
                                       PlanePosition{random.draw_normal(deviation_m), random.draw_normal(deviation_m)};
        const double distance_m = measure_distance_m(edge, position);
        if (distance_m - find_least_distance_m(directory, position) >= 50) {
          ASSERT_GT(distance_m - find_least_distance_m(servers, position), 35) << "seed=" << seed << " id=" << edge.id;
        }
      }
    }
  }
}

TEST(SiteListing, a_login_lists_64_servers_of_the_nearest_sites_however_few_those_are) {
  EXPECT_EQ(select_login_servers(create_directory({{}}, 13), uneven_city_origin, 1).size(), 13U);
  EXPECT_EQ(select_login_servers(create_directory({{}, {300, 0}}, 100), uneven_city_origin, 1).size(), 64U);
}

TEST(SiteListing, logins_spread_over_the_servers_of_a_site_and_over_the_distant_sites) {
  for (const SiteList& directory : {create_directory({{}}, 300), create_directory(create_uneven_city(300, 1))}) {
    std::set<std::string> listed_ids;
    for (std::uint64_t seed = 0; seed < 300; ++seed) {
      for (const SiteDescriptor& server : select_login_servers(directory, uneven_city_origin, seed)) {
        listed_ids.insert(server.id);
      }
    }
    EXPECT_EQ(listed_ids.size(), directory.size());
  }
}

TEST(SiteListing, a_shuffle_has_every_site_before_any_second_server) {
  const SiteList directory = create_directory(create_uneven_city(20, 1), 5);
  const SiteList servers = shuffle_servers(directory, 1);
  EXPECT_THAT(servers, testing::UnorderedElementsAreArray(directory));
  for (const SiteDescriptor& server : directory) {
    EXPECT_EQ(std::ranges::count(std::span(servers).first(20), server.position, &SiteDescriptor::position), 1);
  }
  EXPECT_NE(servers, shuffle_servers(directory, 2));
}

}  // namespace
}  // namespace twinrender
