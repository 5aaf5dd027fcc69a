#include <gtest/gtest.h>

#include <algorithm>

#include "protocol/errors.h"
#include "scenario/generator/generator.h"

namespace twinrender {
namespace {

std::string get_suburb(const std::string& id) {
  return id.substr(0, id.find('-'));
}

TEST(Suburbs, keep_the_totals_and_put_each_player_near_its_own_sites) {
  const Scenario scenario =
      generate_scenario({.preset = Preset::crowd_event, .player_count = 3000, .site_count = 24, .suburb_count = 4});
  ASSERT_EQ(scenario.players.size(), 3000U);
  ASSERT_EQ(scenario.sites.size(), 24U);
  const auto local_count = std::ranges::count_if(scenario.players, [&](const ScenarioPlayer& player) {
    const auto nearest = std::ranges::min_element(scenario.sites, {}, [&](const ScenarioSite& site) {
      return get_distance_m(scenario.get_projection().project(site.position), player.get_position(30));
    });
    return get_suburb(nearest->id) == get_suburb(player.id);
  });
  EXPECT_GE(local_count, 2970);
}

TEST(Suburbs, refuse_too_few_sites) {
  EXPECT_THROW(std::ignore = generate_scenario({.player_count = 500, .site_count = 4, .suburb_count = 3}), InputError);
}

}  // namespace
}  // namespace twinrender
