// Servers whose hosts lose CPU time in pauses that are too short to look like a failure.
#include "sites_support.h"
#include "support/known_issue.h"

namespace twinrender {
namespace {

constexpr int resident_count = 36;

/// The residents stand at s1, behind a network that adds 3 ms each way.
Scenario create_residents(double duration_s, const std::vector<std::size_t>& server_counts = {3}) {
  Scenario scenario = create_server_street(server_counts, 200, duration_s);
  scenario.link.base_delay_ms = 6;
  add_players(scenario, resident_count, 0, 0);
  return scenario;
}

/// From 2 s until end_s, the server loses stolen_ratio of its time in random pauses of 10 to 40 ms.
void add_stolen_time(Scenario& scenario, std::size_t server_index, double stolen_ratio, double end_s) {
  SeededRandom random(server_index + 1);
  for (double time_s = 2; time_s < end_s; time_s += random.draw_exponential(0.025 * (1 / stolen_ratio - 1))) {
    const double pause_s = random.draw_uniform(0.01, 0.04);
    scenario.node_stalls.push_back({FaultTarget::edge_site, server_index, time_s, time_s + pause_s, 1, pause_s});
    time_s += pause_s;
  }
}

TEST(StarvedServers, short_pauses_move_all_players_to_the_siblings_once_and_through_the_gate) {
  for (const auto& [stolen_ratio, timeout] : {std::pair{0.45, 8s}, std::pair{0.25, 14s}}) {
    SCOPED_TRACE(stolen_ratio);
    Scenario scenario = create_residents(24);
    for (int index = 0; index < 10; ++index) {
      add_player(scenario, 0, 0).waypoints.front().time_s = 4 + 1.6 * index;
    }
    add_stolen_time(scenario, 0, stolen_ratio, 16);
    SimulatedCluster cluster = start_cluster(scenario);
    cluster.advance_time(3900ms);
    const std::uint64_t admitted_count = cluster.get_site("s1-1").get_statistics().admitted_count;
    ASSERT_GT(admitted_count, 5);
    cluster.advance_time(timeout - 1900ms);
    EXPECT_EQ(count_served_players(cluster, "s1-1"), 0);
    const Evaluation evaluation = finish_run(cluster);
    EXPECT_EQ(cluster.get_site("s1-1").get_statistics().admitted_count, admitted_count);
    EXPECT_EQ(evaluation.get_figure("sibling_handover_count"), admitted_count);
    EXPECT_EQ(evaluation.get_figure("ungated_switch_count"), 0);
  }
}

TEST(StarvedServers, a_server_is_left_for_siblings_that_stall_far_less) {
  Scenario scenario = create_residents(16);
  add_stolen_time(scenario, 0, 0.45, 16);
  add_stolen_time(scenario, 1, 0.04, 16);
  add_stolen_time(scenario, 2, 0.04, 16);
  SimulatedCluster cluster = start_cluster(scenario);
  cluster.advance_time(15s);
  EXPECT_EQ(count_served_players(cluster, "s1-1"), 0);
}

TEST(StarvedServers, equally_starved_siblings_keep_their_players) {
  for (const double stolen_ratio : {0.1, 0.45}) {
    Scenario scenario = create_residents(20);
    for (std::size_t index = 0; index < scenario.sites.size(); ++index) {
      add_stolen_time(scenario, index, stolen_ratio, 20);
    }
    SimulatedCluster cluster = start_cluster(scenario);
    const Evaluation evaluation = finish_run(cluster);
    EXPECT_EQ(evaluation.get_figure("sibling_handover_count"), 0) << "stolen_ratio=" << stolen_ratio;
    EXPECT_EQ(evaluation.get_figure("ungated_switch_count"), 0) << "stolen_ratio=" << stolen_ratio;
  }
}

/// Adds a pause of 130 to 190 ms about once per second, which no playout delay covers.
void add_long_pauses(Scenario& scenario, std::size_t server_index) {
  SeededRandom random(server_index + 100);
  for (double time_s = 4; time_s < scenario.duration_s; time_s += random.draw_uniform(0.5, 1.5)) {
    scenario.node_stalls.push_back(
        {FaultTarget::edge_site, server_index, time_s, time_s + 0.2, 1, random.draw_uniform(0.13, 0.19)});
  }
}

TEST(StarvedServers, players_who_freeze_on_all_servers_of_their_site_move_to_its_neighbor_and_stay) {
  Scenario scenario = create_residents(35, {2, 1});
  for (const std::size_t index : {0, 1}) {
    add_stolen_time(scenario, index, 0.3, 35);
    add_long_pauses(scenario, index);
  }
  SimulatedCluster cluster = start_cluster(scenario);
  cluster.advance_time(14s);
  EXPECT_EQ(count_site_players(cluster, "s1"), 0);
  EXPECT_FALSE(cluster.run_until([&] { return count_site_players(cluster, "s1") > 0; }, 20s));
}

TEST(StarvedServers, known_issue_no_evacuation_from_pauses_beyond_the_playout_delay_freezes) {
  Scenario scenario = create_residents(12, {1, 1});
  add_stolen_time(scenario, 0, 0.3, 12);
  add_long_pauses(scenario, 0);
  SimulatedCluster cluster = start_cluster(scenario);
  cluster.run_to_end();
  const Evaluation evaluation = cluster.evaluate_run();
  ASSERT_GE(evaluation.get_figure("handover_count"), resident_count / 2);
  EXPECT_KNOWN_FAILURE(EXPECT_EQ(record_figure(evaluation, "frozen_handover_count"), 0));
}

TEST(StarvedServers, pauses_that_the_playout_delay_covers_move_nobody_to_a_farther_site) {
  Scenario scenario = create_residents(15, {1, 1});
  add_stolen_time(scenario, 0, 0.2, 15);
  SimulatedCluster cluster = start_cluster(scenario);
  EXPECT_EQ(finish_run(cluster).get_figure("handover_count"), 0);
}

TEST(StarvedServers, players_who_freeze_at_every_site_stay) {
  Scenario scenario = create_residents(15, {2, 1});
  for (std::size_t index = 0; index < scenario.sites.size(); ++index) {
    add_stolen_time(scenario, index, 0.3, 15);
    add_long_pauses(scenario, index);
  }
  SimulatedCluster cluster = start_cluster(scenario);
  cluster.run_to_end();
  const Evaluation evaluation = cluster.evaluate_run();
  EXPECT_EQ(evaluation.get_figure("handover_count"), 0);
  EXPECT_EQ(evaluation.get_figure("ungated_switch_count"), 0);
}

/// Returns the tap latencies in ms of each of five seeds. The pauses of pause_s, one in 3 s, add playout delay.
std::vector<Histogram> measure_tap_latencies(double pause_s) {
  Scenario scenario = create_residents(20, {1});
  add_stolen_time(scenario, 0, 0.1, 20);
  scenario.node_stalls.push_back({FaultTarget::edge_site, 0, 0.5, 20, 3, pause_s});
  std::vector<Histogram> histograms;
  for (; scenario.seed <= 5; ++scenario.seed) {
    SimulatedCluster cluster = start_cluster(scenario);
    cluster.run_to_end();
    histograms.push_back(cluster.evaluate_run().distributions.at("tap_latency_ms").histogram);
  }
  return histograms;
}

double get_highest_percentile(const std::vector<Histogram>& histograms, double percent) {
  return std::ranges::max(histograms | std::views::transform([percent](const Histogram& histogram) {
                            return histogram.get_percentile(percent).value();
                          }));
}

TEST(StarvedServers, a_tap_that_a_pause_of_70_ms_delays_is_still_displayed_within_150_ms) {
  EXPECT_LE(get_highest_percentile(measure_tap_latencies(0.07), 99), 150);
}

/// Almost 1% of the taps are late, so a p99 is on either side of the limit by chance. The slowest tap is not.
TEST(StarvedServers, known_issue_a_tap_that_a_pause_of_80_ms_delays_is_still_displayed_within_150_ms) {
  const std::vector<Histogram> histograms = measure_tap_latencies(0.08);
  EXPECT_LE(get_highest_percentile(histograms, 98), 150);
  // The guard for stalls above 40 ms.
  EXPECT_LE(get_highest_percentile(histograms, 100), 200);
  EXPECT_KNOWN_FAILURE(EXPECT_LE(get_highest_percentile(histograms, 100), 150));
}

TEST(StarvedServers, stalls_of_the_radios_move_nobody_to_an_empty_sibling) {
  Scenario scenario = create_residents(20);
  scenario.link.stall_ms = 80;
  scenario.faults = {{.at_s = 0, .action = FaultAction::drain, .target_index = 0, .duration_s = 3}};
  SimulatedCluster cluster = start_cluster(scenario);
  cluster.advance_time(4s);
  const std::size_t served_count = count_served_players(cluster, "s1-1");
  cluster.advance_time(15s);
  EXPECT_EQ(count_served_players(cluster, "s1-1"), served_count);
}

}  // namespace
}  // namespace twinrender
