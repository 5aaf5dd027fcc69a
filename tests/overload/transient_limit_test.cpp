// Servers whose link or CPU is limited for a while.
#include "overload_support.h"
#include "support/creatures_fixture.h"

namespace twinrender {
namespace {

constexpr std::size_t player_count = 40;
constexpr Duration return_time_max = 15s;

/// The parameters are the worker count, the percentage of the used resource that remains, and the limit's seconds.
class TransientLimit : public testing::TestWithParam<std::tuple<int, int, int>> {
 protected:
  /// The players take utilization of s1's workers. They are so near s2 that they do not return from it.
  void start_cluster(std::size_t site_count, const Game& game, double utilization) {
    const int worker_count = std::get<0>(GetParam());
    Scenario scenario = create_street(site_count, 120);
    for (auto& site : scenario.sites) {
      site.worker_count = worker_count;
      site.render_extra_cost =
          static_cast<std::uint32_t>(1e6 * utilization * worker_count / (player_count * ticks_per_second));
    }
    add_players(scenario, player_count, 140, 140);
    cluster.emplace(scenario, game, ClusterOptions{.state_check_interval = 60});
    cluster->advance_time(3s);
    initial = get_server().get_statistics();
    ASSERT_GE(initial.instance_count, player_count * 3 / 4);
  }

  SimulatedEdge& get_server() { return cluster->get_site("s1"); }

  void limit_link() {
    const auto [worker_count, percent, duration_s] = GetParam();
    cluster->advance_time(1s);
    const std::uint64_t bytes_per_s = get_server().get_statistics().sent_byte_count - initial.sent_byte_count;
    get_server().get_host().set_link_speed(static_cast<double>(bytes_per_s) * percent / 100, false);
    cluster->advance_time(duration_s * 1s);
    get_server().get_host().set_link_speed(SimulatedHost::unlimited, false);
  }

  void stall_periodically() {
    const auto [worker_count, percent, duration_s] = GetParam();
    for (int count = 10 * duration_s; count > 0; --count) {
      get_server().stall((100 - percent) * 1ms);
      cluster->advance_time(100ms);
    }
  }

  void limit_cpu_quota() {
    const auto [worker_count, percent, duration_s] = GetParam();
    SimulatedHost& host = get_server().get_host();
    host.set_cpu_quota(host.get_core_usage() * percent / 100);
    cluster->advance_time(duration_s * 4s);
    host.set_cpu_quota(SimulatedHost::unlimited);
  }

  /// With has_cpu_contention, s1 meanwhile loses about a tenth of its time in stalls that the clients' slack covers.
  void advance_time(Duration duration) {
    const Duration end_time = cluster->get_time() + duration;
    while (has_cpu_contention && cluster->get_time() < end_time) {
      get_server().stall(from_seconds(random.draw_uniform(0.002, 0.02)));
      cluster->advance_time(std::min(from_seconds(random.draw_uniform(0.03, 0.17)), end_time - cluster->get_time()));
    }
    cluster->advance_time(end_time - cluster->get_time());
  }

  void expect_full_service() {
    advance_time(return_time_max - 1s);
    const std::uint64_t frame_count = cluster->get_player_counters().frame_count;
    cluster->advance_time(1s);
    const EdgeStatistics statistics = get_server().get_statistics();
    EXPECT_EQ(statistics.limited_instance_count, 0U);
    EXPECT_GE(cluster->get_player_counters().frame_count - frame_count, player_count * (ticks_per_second - 1));
    EXPECT_GE(statistics.capacity, 0.9 * initial.capacity) << statistics.capacity_limit;
  }

  void expect_recoveries() {
    advance_time(1s);
    RecordProperty("recovery_count", std::to_string(count_served_players(*cluster, "s2")));
    cluster->get_site("s2").crash();
    advance_time(2s);
    EXPECT_EQ(count_served_players(*cluster, "s1"), player_count);
  }

  std::optional<SimulatedCluster> cluster;
  EdgeStatistics initial;
  bool has_cpu_contention = false;
  SeededRandom random{1};
};

INSTANTIATE_TEST_SUITE_P(Faults, TransientLimit,
                         testing::Combine(testing::Values(1, 8), testing::Values(5, 25, 55), testing::Values(2, 12)));

TEST_P(TransientLimit, service_returns_after_a_link_dip) {
  start_cluster(1, get_creatures_game(), 0);
  limit_link();
  expect_full_service();
}

TEST_P(TransientLimit, recoveries_are_admitted_after_a_link_dip) {
  start_cluster(2, get_creatures_game(), 0);
  limit_link();
  expect_recoveries();
}

constexpr std::size_t crowd_size = 400;

struct CrowdRecovery {
  std::size_t served_count = 0;
  std::uint64_t refused_count = 0;
};

/// The crowd's server dies at crash_delay after a dip of s1's link. Returns the counts of s1 at recovery_time after
/// that.
CrowdRecovery recover_crowd_after_link_dip(Duration crash_delay, Duration recovery_time) {
  Scenario scenario = create_street(2, 120);
  add_players(scenario, player_count, 100, 100);
  add_players(scenario, crowd_size, 250, 250);
  SimulatedCluster cluster(scenario, get_tiny_game(), ClusterOptions{.state_check_interval = 60});
  cluster.advance_time(3s);
  SimulatedEdge& server = cluster.get_site("s1");
  EXPECT_EQ(count_served_players(cluster, "s1"), player_count);
  const std::uint64_t byte_count = server.get_statistics().sent_byte_count;
  cluster.advance_time(1s);
  server.get_host().set_link_speed(static_cast<double>(server.get_statistics().sent_byte_count - byte_count) / 4,
                                   false);
  cluster.advance_time(2s);
  server.get_host().set_link_speed(SimulatedHost::unlimited, false);
  cluster.advance_time(crash_delay);
  const std::uint64_t refused_count = server.get_statistics().refused_count;
  cluster.get_site("s2").crash();
  cluster.advance_time(recovery_time);
  return {count_served_players(cluster, "s1"), server.get_statistics().refused_count - refused_count};
}

TEST(PastLinkDip, refuses_no_recovery_of_a_crowd) {
  const CrowdRecovery recovery = recover_crowd_after_link_dip(7s, 600ms);
  EXPECT_EQ(recovery.served_count, player_count + crowd_size);
  EXPECT_EQ(recovery.refused_count, 0U);
}

TEST(PastLinkDip, a_crowd_recovers_within_2_s_right_after_the_dip) {
  const CrowdRecovery recovery = recover_crowd_after_link_dip(1s, 2s);
  EXPECT_EQ(recovery.served_count, player_count + crowd_size);
}

TEST(PastLinkDip, delays_no_join_on_the_only_edge) {
  Scenario scenario = create_street(1, 30);
  add_players(scenario, player_count, 0, 0);
  add_player(scenario, 0, 0).waypoints.front().time_s = 16;
  SimulatedCluster cluster(scenario, get_tiny_game(), ClusterOptions{.state_check_interval = 60});
  cluster.advance_time(3s);
  SimulatedEdge& server = cluster.get_site("s1");
  const std::uint64_t byte_count = server.get_statistics().sent_byte_count;
  cluster.advance_time(1s);
  server.get_host().set_link_speed(static_cast<double>(server.get_statistics().sent_byte_count - byte_count) / 2,
                                   false);
  cluster.advance_time(11s);
  server.get_host().set_link_speed(SimulatedHost::unlimited, false);
  cluster.advance_time(3s);
  EXPECT_EQ(count_served_players(cluster, "s1"), player_count + 1);
}

TEST_P(TransientLimit, service_returns_after_stalls) {
  start_cluster(1, get_tiny_game(), 0.7);
  stall_periodically();
  expect_full_service();
}

TEST_P(TransientLimit, recoveries_are_admitted_after_stalls) {
  start_cluster(2, get_tiny_game(), 0.4);
  stall_periodically();
  expect_recoveries();
}

TEST_P(TransientLimit, service_returns_after_stalls_under_cpu_contention) {
  start_cluster(1, get_tiny_game(), 0.6);
  stall_periodically();
  has_cpu_contention = true;
  expect_full_service();
}

TEST_P(TransientLimit, recoveries_are_admitted_after_stalls_under_cpu_contention) {
  start_cluster(2, get_tiny_game(), 0.4);
  stall_periodically();
  has_cpu_contention = true;
  expect_recoveries();
}

TEST_P(TransientLimit, service_returns_after_an_unstated_quota) {
  start_cluster(1, get_tiny_game(), 0.7);
  limit_cpu_quota();
  expect_full_service();
}

TEST_P(TransientLimit, recoveries_are_admitted_after_an_unstated_quota) {
  start_cluster(2, get_tiny_game(), 0.4);
  limit_cpu_quota();
  expect_recoveries();
}

}  // namespace
}  // namespace twinrender
