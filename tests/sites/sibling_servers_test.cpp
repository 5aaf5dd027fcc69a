// Sites of several servers.
#include "sites_support.h"

namespace twinrender {
namespace {

TEST(SiblingServers, share_joins_and_a_tram_in_proportion_to_spare_capacity) {
  Scenario scenario = create_server_street({2, 2}, 100, 12);
  scenario.sites[1].max_sessions = scenario.sites[3].max_sessions = 300;
  add_players(scenario, 120, 90, 270);
  SimulatedCluster cluster = start_cluster(scenario);
  cluster.advance_time(2s);
  EXPECT_EQ(count_site_players(cluster, "s1"), 120);
  // Three standard deviations of the binomial distribution.
  EXPECT_NEAR(count_served_players(cluster, "s1-1"), 30, 14);
  cluster.advance_time(9s);
  EXPECT_EQ(count_site_players(cluster, "s2"), 120);
  EXPECT_NEAR(count_served_players(cluster, "s2-1"), 30, 14);
  const Evaluation evaluation = finish_run(cluster);
  EXPECT_EQ(evaluation.get_figure("handovers_per_site_change"), 1);
  EXPECT_EQ(evaluation.get_figure("handover_refused_count"), 0);
}

TEST(SiblingServers, a_tram_crosses_a_site_of_100_servers_with_a_few_probes_per_handover) {
  Scenario scenario = create_server_street({1, 100, 1}, 3, 16);
  scenario.sites.front().max_sessions = scenario.sites.back().max_sessions = 200;
  add_players(scenario, 100, 50, 600);
  SimulatedCluster cluster = start_cluster(scenario);
  cluster.advance_time(1s);
  std::size_t request_count = 0;
  count_handshakes(cluster, request_count);
  cluster.advance_time(7s);
  EXPECT_EQ(count_site_players(cluster, "s2"), 100);
  EXPECT_LE(request_count, 100 * 2 * server_sample_size);
  const Evaluation evaluation = finish_run(cluster);
  EXPECT_EQ(evaluation.get_figure("handover_count"), 200);
  EXPECT_EQ(evaluation.get_figure("sibling_handover_count"), 0);
  EXPECT_EQ(evaluation.get_figure("overdue_percent"), 0);
}

TEST(SiblingServers, the_players_of_a_failed_server_recover_on_its_siblings) {
  Scenario scenario = create_server_street({20, 1}, 12, 5);
  scenario.sites.back().max_sessions = 200;
  add_players(scenario, 140, 20, 20);
  add_server_faults(scenario, {.at_s = 2, .action = FaultAction::kill}, 0, 2);
  SimulatedCluster cluster = start_cluster(scenario);
  cluster.advance_time(3s);
  EXPECT_EQ(count_served_players(cluster, "s1-1"), 0);
  EXPECT_EQ(count_site_players(cluster, "s1"), 140);
  EXPECT_LE(record_figure(finish_run(cluster), "recovery_max_ms"), 400);
}

TEST(SiblingServers, the_players_of_a_failed_site_of_100_servers_recover_on_its_neighbors) {
  Scenario scenario = create_server_street({100, 5, 5, 5}, 10, 5);
  add_players(scenario, 120, 20, 20);
  add_server_faults(scenario, {.at_s = 2, .action = FaultAction::kill}, 0, 100);
  SimulatedCluster cluster = start_cluster(scenario);
  const Evaluation evaluation = finish_run(cluster);
  EXPECT_EQ(evaluation.get_figure("recovery_count"), 120);
  EXPECT_LE(record_figure(evaluation, "recovery_p99_ms"), 400);
}

TEST(SiblingServers, a_server_with_a_late_or_lossy_path_gets_no_arrivals) {
  Scenario scenario = create_server_street({1, 3}, 100, 14);
  add_players(scenario, 30, 90, 300);
  scenario.link_events = {{0, 14, std::nullopt, std::vector<std::size_t>{1}, {{&LinkParameters::base_delay_ms, 20}}},
                          {0, 14, std::nullopt, std::vector<std::size_t>{2}, {{&LinkParameters::loss_percent, 40}}}};
  SimulatedCluster cluster = start_cluster(scenario);
  cluster.advance_time(13s);
  EXPECT_EQ(count_served_players(cluster, "s2-3"), 30);
  EXPECT_EQ(finish_run(cluster).get_figure("overdue_percent"), 0);
}

TEST(SiblingServers, joins_find_the_last_spare_capacity_of_100_servers) {
  Scenario scenario = create_server_street({100}, 1, 3);
  add_players(scenario, 100, 20, 20);
  SimulatedCluster cluster = start_cluster(scenario);
  EXPECT_LE(record_figure(finish_run(cluster), "join_time_p99_ms"), 2000);
}

}  // namespace
}  // namespace twinrender
