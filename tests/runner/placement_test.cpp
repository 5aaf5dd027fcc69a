#include "runner/placement.h"

#include <gmock/gmock.h>

#include <set>

#include "protocol/errors.h"
#include "runner/output_directory.h"
#include "runner/scenario_cluster.h"
#include "support/temporary_directory.h"

namespace twinrender {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

/// Eight sites 1 km apart from west to east. Site i has player_counts[i] stationary players.
Scenario create_row_of_sites(const std::array<int, 8>& player_counts) {
  Scenario scenario{.duration_s = 80};
  for (const int player_count : player_counts) {
    const PlanePosition position{1000.0 * static_cast<double>(scenario.sites.size()), 0};
    scenario.sites.push_back({fmt::format("s{}", scenario.sites.size()), Projection({0, 0}).unproject(position), 1000});
    scenario.players.insert(scenario.players.end(), player_count, {"p", {{0, position}, {80, position}}});
  }
  return scenario;
}

TEST(Placement, divides_the_load_by_weight) {
  const Scenario scenario = create_row_of_sites({30, 10, 10, 10, 15, 15, 15, 15});
  const std::vector<Host> hosts{{"a", "a"}, {"b", "b"}, {"c", "c", HostRole::district, 2}};
  const Placement placement = compute_placement(scenario, hosts);
  EXPECT_NEAR(select_share(placement.player_hosts, 0).size(), 30, 5);
  EXPECT_NEAR(select_share(placement.player_hosts, 1).size(), 30, 5);
  EXPECT_NEAR(select_share(placement.player_hosts, 2).size(), 60, 5);
  EXPECT_THAT(placement.logic_hosts, ElementsAre(0, 1, 2));
}

TEST(Placement, keeps_sites_that_exchange_players_on_one_host) {
  Scenario scenario = create_row_of_sites({10, 10, 10, 10, 10, 10, 10, 10});
  scenario.players.push_back({"west", {{0, {0, 0}}, {80, {3000, 0}}}});
  scenario.players.push_back({"east", {{0, {4000, 0}}, {80, {7000, 0}}}});
  EXPECT_THAT(compute_placement(scenario, std::vector<Host>{{"a", "a"}, {"b", "b"}}).site_hosts,
              ElementsAre(0, 0, 0, 0, 1, 1, 1, 1));
}

TEST(Placement, puts_a_player_where_it_spends_most_time) {
  Scenario scenario = create_row_of_sites({10, 10, 10, 10, 10, 10, 10, 10});
  scenario.players.push_back({"traveler", {{0, {0, 0}}, {20, {0, 0}}, {21, {7000, 0}}, {80, {7000, 0}}}});
  const Placement placement = compute_placement(scenario, std::vector<Host>(8, {"host", "host"}));
  EXPECT_NE(placement.site_hosts.front(), placement.site_hosts.back());
  EXPECT_EQ(placement.player_hosts.back(), placement.site_hosts.back());
}

TEST(Placement, gives_logic_and_edge_hosts_no_players) {
  const Scenario scenario = create_row_of_sites({1, 2, 3, 4, 5, 6, 7, 8});
  const std::vector<Host> hosts{{"l", "l", HostRole::logic}, {"e", "e", HostRole::edge, 0.5}, {"d", "d"}};
  const Placement placement = compute_placement(scenario, hosts);
  EXPECT_THAT(placement.logic_hosts, testing::Each(0));
  EXPECT_THAT(select_share(placement.site_hosts, 1), ElementsAre(2, 6));
  EXPECT_THAT(placement.player_hosts, testing::Each(2));
}

TEST(ScenarioCluster, spreads_feeds_over_learners_first_and_gives_every_node_its_own_port) {
  Scenario scenario = create_row_of_sites({});
  scenario.logic_learners = 2;
  scenario.sites[1].worker_count = 5;
  scenario.sites[2].max_sessions = 400;
  const std::vector<Host> hosts{{"a", "2001:db8::1"}};
  const ClusterConfig config = create_scenario_cluster(scenario, hosts, compute_placement(scenario, hosts), {}, 2);
  EXPECT_THAT(config.edges[0].feed_node_ids, ElementsAre(4, 5, 1));
  EXPECT_THAT(config.edges[1].feed_node_ids, ElementsAre(5, 4, 2));
  EXPECT_EQ(config.edges[0].settings.worker_count, 2);
  EXPECT_EQ(config.edges[1].settings.worker_count, 5);
  EXPECT_EQ(config.edges[2].settings.worker_count, 1);
  EXPECT_FALSE(config.logic_nodes[3].is_voter);
  EXPECT_EQ(config.logic_nodes[0].address, "[2001:db8::1]:16383");
  EXPECT_EQ(config.logic_nodes[0].admin_address, "127.0.0.1:16382");
  std::set<std::string> addresses;
  std::ranges::transform(config.logic_nodes, std::inserter(addresses, addresses.end()), &NodeConfig::address);
  std::ranges::transform(config.edges, std::inserter(addresses, addresses.end()), &NodeConfig::address);
  EXPECT_EQ(addresses.size(), 13);
}

TEST(HostList, names_the_line_and_cause_of_an_error) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "hosts.csv";
  for (const auto& [row, expected_cause] : {std::pair("a,h,district,", "repeated"),
                                            {"../b,h,district,", "letters"},
                                            {"b,h,gateway,", "gateway"},
                                            {"b,h,edge,0", "weight"},
                                            {"b,h,edge,", "no host has the role district"}}) {
    write_text_file(path, fmt::format("name,address,role,weight\na,h,logic,\n{}\n", row));
    EXPECT_THAT([&] { return load_hosts(path); },
                testing::ThrowsMessage<InputError>(AllOf(HasSubstr("hosts.csv:3"), HasSubstr(expected_cause))));
  }
}

}  // namespace
}  // namespace twinrender
