#include <gtest/gtest.h>

#include "edge/site_update.h"
#include "logic/feed/update_builder.h"
#include "protocol/seeded_random.h"
#include "support/known_issue.h"
#include "support/logic_script.h"
#include "world/site_table.h"

namespace twinrender {
namespace {

constexpr GeoPosition origin{-37.8, 144.9};

/// The sites lie on a lattice, so many are equally far from an edge.
GeoPosition get_site_position(std::size_t site_index) {
  return Projection(origin).unproject(
      {200.0 * static_cast<double>(site_index % 45), 200.0 * std::floor(static_cast<double>(site_index) / 45)});
}

class SiteNeighborhoodTest : public testing::Test, public LogicScript {
 protected:
  static RegisterSiteCommand make_registration(std::size_t server_index, std::size_t site_index) {
    return {{fmt::format("server-{}", server_index), get_site_position(site_index)}};
  }

  /// Applies the edge's next update to sites, and returns its size.
  std::size_t receive_update(BootId boot_id, SiteList& sites) {
    const Bytes message = builder.take_update(boot_id, 1, {});
    const FeedResponse response = decode_message<FeedResponse>(message).value();
    for (const SiteChange& change : std::get<FeedUpdate>(response).site_changes) {
      apply_site_change(sites, change);
    }
    return message.size();
  }

  static std::vector<Bytes> encode_client_pages(GeoPosition center, const SiteList& sites) {
    std::vector<Bytes> pages;
    for (const auto& [checksum, page] : encode_site_update(center, sites, {}, {}).pages) {
      pages.push_back(page);
    }
    return pages;
  }

  UpdateBuilder builder{state};
};

TEST_F(SiteNeighborhoodTest, subscription_and_changes_do_not_grow_with_the_fleet) {
  std::vector<Command> registrations;
  registrations.reserve(5000);
  for (std::size_t index = 0; index < 5000; ++index) {
    registrations.emplace_back(make_registration(index, index % 2000));
  }
  apply_commands(registrations);
  builder.add_edge(1, 64, get_site_position(1000));
  SiteList sites;
  EXPECT_LT(receive_update(1, sites), 5000U);
  EXPECT_LT(sites.size(), 80U);

  const SiteList previous_sites = sites;
  builder.add_tick(apply_commands({make_registration(5000, 0), RemoveSiteCommand{"server-1"}}));
  receive_update(1, sites);
  EXPECT_EQ(sites, previous_sites);
}

TEST_F(SiteNeighborhoodTest, known_issue_the_site_list_of_a_client_does_not_grow_with_an_event) {
  const auto count_pages = [](std::size_t servers_per_site) {
    SiteList servers;
    for (std::size_t index = 0; index < 4 * servers_per_site; ++index) {
      servers.push_back(make_registration(index, index % 4).site);
    }
    return encode_client_pages(origin, servers).size();
  };
  EXPECT_KNOWN_FAILURE(EXPECT_EQ(count_pages(125), count_pages(32)));
}

TEST_F(SiteNeighborhoodTest, clients_get_the_same_list_as_from_the_whole_directory) {
  const GeoPosition center = get_site_position(96);
  SeededRandom random(1);
  apply_commands({});
  builder.add_edge(1, 64, center);
  SiteList sites;
  receive_update(1, sites);
  for (int step = 0; step < 1500; ++step) {
    // The directory grows and shrinks in turn, and servers move between sites.
    const std::size_t removal_percent = step / 300 % 2 == 0 ? 10 : 95;
    std::vector<Command> commands;
    for (std::size_t count = random() % 4; count > 0; --count) {
      const RegisterSiteCommand registration = make_registration(random() % 150, random() % 270);
      commands.push_back(random() % 100 < removal_percent ? Command(RemoveSiteCommand{registration.site.id})
                                                          : Command(registration));
    }
    builder.add_tick(apply_commands(commands));
    receive_update(1, sites);
    ASSERT_EQ(encode_client_pages(center, sites), encode_client_pages(center, state.list_advertised_sites()))
        << "step=" << step;

    builder.add_edge(2, 64, center);
    SiteList new_sites;
    receive_update(2, new_sites);
    builder.remove_edge(2);
    ASSERT_EQ(new_sites, sites) << "step=" << step;
  }
}

}  // namespace
}  // namespace twinrender
