// Players who know only the sites of their login and of their edges, in an uneven city of 300 sites.
#include <gmock/gmock.h>

#include "support/simulated_street.h"
#include "support/uneven_city.h"

namespace twinrender {
namespace {

/// The sites are in the order of their distance from the center.
Scenario create_city(std::vector<PlanePosition> positions, double duration_s) {
  std::ranges::sort(positions, {}, get_squared_length);
  Scenario scenario{.name = "city", .seed = 1, .duration_s = duration_s};
  for (const PlanePosition position : positions) {
    scenario.sites.push_back({.id = fmt::format("s{}", scenario.sites.size()),
                              .position = Projection(uneven_city_origin).unproject(position),
                              .max_sessions = 100,
                              .backhaul_ms = 2});
  }
  return scenario;
}

void add_resident(Scenario& scenario, std::size_t site_index, double join_time_s = 0) {
  const PlanePosition position = scenario.get_projection().project(scenario.sites[site_index].position);
  scenario.players.push_back({.id = fmt::format("p{}", scenario.players.size() + 1),
                              .waypoints = {{join_time_s, position}, {scenario.duration_s, position}}});
}

/// Returns whether every player has a frame within timeout, from a site whose index is at least first_site_index.
bool run_until_served_outside(SimulatedCluster& cluster, std::size_t first_player_index, int first_site_index,
                              Duration timeout) {
  const auto is_served_outside = [&](const auto& player) {
    const std::string site_id(player->get_status().serving_site_id);
    return !site_id.empty() && std::stoi(site_id.substr(1)) >= first_site_index;
  };
  const auto players = std::span(cluster.get_players()).subspan(first_player_index);
  return cluster.run_until([&] { return std::ranges::all_of(players, is_served_outside); }, timeout);
}

enum class DistrictFault : std::uint8_t { crash, feed_loss };

class FailedDistrict : public testing::TestWithParam<std::tuple<int, DistrictFault>> {};

TEST_P(FailedDistrict, is_left_within_2_s_by_its_players_and_by_new_ones) {
  const auto [site_count, fault] = GetParam();
  Scenario scenario = create_city(create_uneven_city(300, site_count), 5);
  for (int index = 0; index < 40; ++index) {
    add_resident(scenario, index * site_count / 40, index % 4 == 0 ? 1.5 : 0);
  }
  SimulatedCluster cluster(scenario, get_tiny_game(), {.state_check_interval = 60});
  cluster.advance_time(1500ms);
  for (const auto& edge : std::span(cluster.get_sites()).first(site_count)) {
    if (fault == DistrictFault::crash) {
      edge->crash();
      continue;
    }
    for (const auto& node : cluster.get_logic_nodes()) {
      cluster.get_context().network.block(node->get_endpoint(), edge->get_endpoint());
    }
  }
  EXPECT_TRUE(run_until_served_outside(cluster, 0, site_count, 2s));
  RecordProperty("duration_ms", static_cast<int>((cluster.get_time() - 1500ms) / 1ms));
}

INSTANTIATE_TEST_SUITE_P(Faults, FailedDistrict,
                         testing::Combine(testing::Values(25, 100),
                                          testing::Values(DistrictFault::crash, DistrictFault::feed_loss)));

TEST(FailedDistrictOfAFullCity, is_left_within_2_s_for_sites_that_its_players_have_not_heard_of) {
  Scenario scenario = create_city(create_uneven_city(300, 1), 5);
  for (std::size_t index = 0; index < scenario.sites.size(); ++index) {
    scenario.sites[index].max_sessions = index < 100 ? 10 : 1;
  }
  for (std::size_t index = 0; index < 190; ++index) {
    add_resident(scenario, index % 100);
  }
  SimulatedCluster cluster(scenario, get_tiny_game(), {.state_check_interval = 60});
  cluster.advance_time(1500ms);
  std::ranges::for_each(std::span(cluster.get_sites()).first(100), &SimulatedEdge::crash);
  EXPECT_TRUE(run_until_served_outside(cluster, 0, 100, 2s));
  RecordProperty("duration_ms", static_cast<int>((cluster.get_time() - 1500ms) / 1ms));
}

TEST(FullDistrict, sends_joins_beyond_its_100_sites_within_2_s) {
  Scenario scenario = create_city(create_uneven_city(300, 2), 5);
  for (ScenarioSite& site : scenario.sites) {
    site.max_sessions = 1;
  }
  for (std::size_t index = 0; index < 250; ++index) {
    add_resident(scenario, index < 100 ? index : index % 10, index < 100 ? 0 : 1.5);
  }
  SimulatedCluster cluster(scenario, get_tiny_game(), {.state_check_interval = 60});
  cluster.advance_time(1500ms);
  EXPECT_TRUE(run_until_served_outside(cluster, 0, 0, 2s));
  RecordProperty("duration_ms", static_cast<int>((cluster.get_time() - 1500ms) / 1ms));
}

TEST(DisplacedPlayer, moves_to_the_nearest_site_beyond_its_failed_district) {
  Scenario scenario = create_street(23, 60);
  add_player(scenario, 0, 0);
  SimulatedCluster cluster(scenario, get_tiny_game(), {.state_check_interval = 60});
  cluster.advance_time(2s);
  std::ranges::for_each(std::span(cluster.get_sites()).first(22), &SimulatedEdge::crash);
  ASSERT_TRUE(cluster.run_until_served_by("p1", "s23", 2s));
  cluster.get_site("s20").start();
  EXPECT_TRUE(cluster.run_until_served_by("p1", "s20", 50s));
}

TEST(DenseDistrict, makes_no_rider_overdue_who_leaves_it) {
  std::vector<PlanePosition> positions{{500, 0}, {0, 700}, {-900, -100}};
  for (int row = -3; row <= 3; ++row) {
    for (int column = 0; column < 5; ++column) {
      positions.push_back({-60.0 * column, 60.0 * row});
    }
  }
  Scenario scenario = create_city(positions, 25);
  const auto convert = [&](PlanePosition position) {
    return scenario.get_projection().project(Projection(uneven_city_origin).unproject(position));
  };
  for (const auto& [start, end] : std::initializer_list<std::pair<PlanePosition, PlanePosition>>{
           {{100, 0}, {450, 0}}, {{0, 280}, {0, 630}}, {{-400, -60}, {-750, -100}}}) {
    scenario.players.push_back({.id = fmt::format("p{}", scenario.players.size() + 1),
                                .waypoints = {{0, convert(start)}, {scenario.duration_s, convert(end)}}});
  }
  SimulatedCluster cluster(scenario, get_tiny_game(), {.state_check_interval = 60});
  EXPECT_TRUE(run_until_served_outside(cluster, 0, 35, 24s));
  cluster.run_to_end();
  const Evaluation evaluation = cluster.evaluate_run();
  EXPECT_EQ(evaluation.get_figure("overdue_percent"), 0);
  EXPECT_TRUE(have_promises_held(evaluation));
}

}  // namespace
}  // namespace twinrender
