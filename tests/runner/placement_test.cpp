#include "runner/placement.h"

#include <gmock/gmock.h>

#include <set>

#include "client/sites/site_selector.h"
#include "loadgen/load_generator.h"
#include "protocol/errors.h"
#include "runner/output_directory.h"
#include "runner/scenario_cluster.h"
#include "runner/server_forecast.h"
#include "scenario/generator/generator.h"
#include "scenario/site_load.h"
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

TEST(Placement, balances_cpu_and_traffic_while_trams_cross_sites_with_several_servers) {
  const Scenario scenario = generate_scenario({.player_count = 3000, .players_per_server = 30});
  const std::vector<Host> hosts(15, {"host", "host"});
  const Placement placement = compute_placement(scenario, hosts);
  const ServerForecast forecast(scenario);
  for (const double time_s : {10.0, 30.0, 50.0}) {
    std::vector<int> session_counts(hosts.size());
    std::vector<int> remote_stream_counts(hosts.size());
    for (std::size_t player_index = 0; player_index < scenario.players.size(); ++player_index) {
      if (const std::optional<std::size_t> server_index = forecast.find_server_index(player_index, time_s)) {
        const std::array host_indexes{placement.player_hosts[player_index], placement.site_hosts[*server_index]};
        for (const std::size_t host_index : host_indexes) {
          ++session_counts[host_index];
          remote_stream_counts[host_index] += host_indexes[0] != host_indexes[1] ? 1 : 0;
        }
      }
    }
    // The mean is 400 sessions. A random placement has about as many remote streams.
    EXPECT_THAT(session_counts, testing::Each(testing::Le(480)));
    EXPECT_THAT(remote_stream_counts, testing::Each(testing::Le(200)));
  }
}

TEST(Placement, keeps_a_tram_on_one_host_and_spreads_a_large_site_over_several) {
  Scenario scenario = create_row_of_sites({20, 0, 20, 0, 80});
  for (const std::size_t index : {1, 3, 5, 6, 7}) {
    scenario.sites[index].position = scenario.sites[index - 1].position;
  }
  scenario.players.insert(scenario.players.end(), 40, {"rider", {{0, {0, 0}}, {80, {2000, 0}}}});
  const Placement placement = compute_placement(scenario, std::vector<Host>(4, {"host", "host"}));
  EXPECT_EQ(placement.site_hosts[0], placement.site_hosts[1]);
  EXPECT_EQ(std::set(placement.site_hosts.begin() + 4, placement.site_hosts.end()).size(), 2);
  EXPECT_EQ(std::set(placement.player_hosts.end() - 40, placement.player_hosts.end()).size(), 1);
}

TEST(ServerForecast, names_the_first_candidate_of_a_client) {
  Scenario scenario = create_row_of_sites({20});
  for (ScenarioSite& server : scenario.sites) {
    server.position = {};
  }
  const ServerForecast forecast(scenario);
  const SiteSelector selector(scenario.client.selection_policy, std::make_shared<SiteList>(list_sites(scenario)), 0);
  for (std::size_t player_index = 0; player_index < scenario.players.size(); ++player_index) {
    EXPECT_EQ(scenario.sites[forecast.find_server_index(player_index, 1).value_or(0)].id,
              selector.rank_servers({}, {}, SessionId(run_first_session_id + player_index)).front().id);
  }
  EXPECT_FALSE(forecast.find_server_index(0, 81));
}

TEST(Placement, looks_for_an_overlap_on_the_hosts_whose_players_move) {
  Scenario scenario = create_row_of_sites({10, 10, 10, 10, 10, 10, 10, 10});
  scenario.players.insert(scenario.players.end(), 2, {"east", {{0, {5000, 0}}, {30, {6000, 0}}, {80, {6000, 0}}}});
  scenario.players.push_back({"west", {{0, {2000, 0}}, {30, {3000, 0}}, {80, {3000, 0}}}});
  scenario.faults = {{10, FaultAction::kill, FaultTarget::handover_source},
                     {10, FaultAction::kill, FaultTarget::handover_source},
                     {12, FaultAction::kill, FaultTarget::handover_destination}};
  const Placement placement = compute_placement(scenario, std::vector<Host>(8, {"host", "host"}));
  EXPECT_THAT(placement.overlap_fault_hosts,
              ElementsAre(testing::Pair(0, placement.site_hosts[5]), testing::Pair(1, placement.site_hosts[2]),
                          testing::Pair(2, placement.site_hosts[6])));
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

TEST(Placement, shares_servers_among_edge_hosts_and_players_among_player_hosts) {
  const Scenario scenario = generate_scenario({.player_count = 3000, .players_per_server = 30});
  std::vector<Host> hosts(10, {"edge", "edge", HostRole::edge});
  hosts.insert(hosts.end(), 10, {"player", "player", HostRole::player});
  const Placement placement = compute_placement(scenario, hosts);
  EXPECT_THAT(placement.logic_hosts, testing::Each(testing::Lt(10)));
  const ServerForecast forecast(scenario);
  std::vector<int> session_counts(hosts.size());
  std::set<std::pair<std::size_t, std::size_t>> host_pairs;
  for (std::size_t player_index = 0; player_index < scenario.players.size(); ++player_index) {
    if (const std::optional<std::size_t> server_index = forecast.find_server_index(player_index, 30)) {
      const std::pair pair{placement.site_hosts[*server_index], placement.player_hosts[player_index]};
      ASSERT_EQ(hosts[pair.first].role, HostRole::edge);
      ASSERT_EQ(hosts[pair.second].role, HostRole::player);
      ++session_counts[pair.first];
      ++session_counts[pair.second];
      host_pairs.insert(pair);
    }
  }
  // The mean is 300. A random placement uses all 100 pairs, each of which costs bundles.
  EXPECT_THAT(session_counts, testing::Each(testing::AllOf(testing::Ge(200), testing::Le(400))));
  EXPECT_LE(host_pairs.size(), 60);
}

TEST(Placement, threads_of_a_player_host_exchange_bundles_with_different_edge_hosts) {
  const Scenario scenario = generate_scenario({.player_count = 3000, .players_per_server = 60});
  std::vector<Host> hosts(8, {"edge", "edge", HostRole::edge});
  hosts.insert(hosts.end(), 8, {"player", "player", HostRole::player});
  const Placement placement = compute_placement(scenario, hosts);
  const ServerForecast forecast(scenario);
  // Returns the expected bundles per interval of 2 ms, in which a stream has a datagram with a probability of 0.12.
  const auto estimate_bundle_count = [&](bool has_relay) {
    double bundle_count = 0;
    for (std::size_t host_index = 8; host_index < hosts.size(); ++host_index) {
      for (const auto& share : divide_players(select_ordered_players(placement, host_index), 3, has_relay)) {
        std::map<std::size_t, int> stream_counts;
        for (const std::size_t player_index : share) {
          if (const std::optional<std::size_t> server_index = forecast.find_server_index(player_index, 30)) {
            ++stream_counts[placement.site_hosts[*server_index]];
          }
        }
        for (const auto& [edge_host_index, stream_count] : stream_counts) {
          bundle_count += 1 - std::pow(0.88, stream_count);
        }
      }
    }
    return bundle_count;
  };
  EXPECT_LT(estimate_bundle_count(true), 0.7 * estimate_bundle_count(false));
  EXPECT_EQ(std::set(placement.player_order.begin(), placement.player_order.end()).size(), scenario.players.size());
  EXPECT_EQ(placement.player_order.size(), scenario.players.size());
}

TEST(ScenarioCluster, spreads_feeds_over_learners_first_and_gives_every_node_its_own_port) {
  Scenario scenario = create_row_of_sites({});
  scenario.logic_learners = 2;
  scenario.sites[1].worker_count = 5;
  scenario.sites[2].max_sessions = 100;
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

TEST(HostList, ignores_spaces_around_fields) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "hosts.csv";
  write_text_file(path, "name, address, role, weight\n a , h, district , 2\n");
  const Host host = load_hosts(path).at(0);
  EXPECT_EQ(host.name + host.address, "ah");
}

TEST(HostList, references_of_a_host_are_other_hosts_without_edges) {
  std::vector<Host> hosts{
      {.role = HostRole::logic}, {.role = HostRole::district}, {.role = HostRole::edge}, {.role = HostRole::player}};
  EXPECT_THAT(select_reference_hosts(hosts, 3), testing::IsEmpty());
  hosts.resize(6, {.role = HostRole::player});
  EXPECT_THAT(select_reference_hosts(hosts, 4), testing::ElementsAre(5, 3, 0));
}

TEST(HostList, names_the_line_and_cause_of_an_error) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "hosts.csv";
  for (const auto& [row, expected_cause] : {std::pair("a,h,district,", "repeated"),
                                            {"../b,h,district,", "letters"},
                                            {"b,h,gateway,", "gateway"},
                                            {"b,h,edge,0", "weight"},
                                            {"b,h,edge,", "no host has the role district or player"},
                                            {"b,h,player,", "no host has the role district or edge"}}) {
    write_text_file(path, fmt::format("name,address,role,weight\na,h,logic,\n{}\n", row));
    EXPECT_THAT([&] { return load_hosts(path); },
                testing::ThrowsMessage<InputError>(AllOf(HasSubstr("hosts.csv:3"), HasSubstr(expected_cause))));
  }
}

}  // namespace
}  // namespace twinrender
