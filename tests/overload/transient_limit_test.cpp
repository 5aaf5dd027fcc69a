// Servers whose link or CPU is limited for a while.
#include "overload_support.h"
#include "support/creatures_fixture.h"

namespace twinrender {
namespace {

constexpr std::size_t player_count = 40;
constexpr Duration return_time_max = 15s;

/// Unless stall_time_max is 0, s1 meanwhile stalls for 2 ms to stall_time_max about ten times per second.
void advance_with_stalls(SimulatedCluster& cluster, SeededRandom& random, Duration duration, Duration stall_time_max) {
  const Duration end_time = cluster.get_time() + duration;
  while (stall_time_max > Duration{} && cluster.get_time() < end_time) {
    cluster.get_site("s1").stall(from_seconds(random.draw_uniform(0.002, to_seconds(stall_time_max))));
    cluster.advance_time(std::min(from_seconds(random.draw_uniform(0.03, 0.17)), end_time - cluster.get_time()));
  }
  cluster.advance_time(end_time - cluster.get_time());
}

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
    advance_with_stalls(*cluster, random, duration, has_cpu_contention ? 20ms : 0ms);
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

/// s1 infers a quota from periodic stalls, which end 0.5 s before arrival_time. s2 is full.
class OutdatedQuota : public testing::TestWithParam<int> {
 protected:
  static constexpr Duration arrival_time = 6500ms;
  static constexpr std::size_t site_player_count = 20;

  void run_until_arrivals(std::size_t join_count) {
    Scenario scenario = create_street(2, 20);
    // With playout delay, no frame is lost to the stalls, and the limit ends with them.
    scenario.client.latency_budget = {};
    scenario.sites[0].render_extra_cost = 80;
    scenario.sites[1].max_sessions = site_player_count;
    add_players(scenario, site_player_count, 0, 0);
    add_players(scenario, site_player_count, street_site_spacing_m, street_site_spacing_m);
    for (std::size_t index = 0; index < join_count; ++index) {
      add_player(scenario, 0, 0).waypoints.front().time_s = to_seconds(arrival_time);
    }
    cluster.emplace(scenario, get_tiny_game(), ClusterOptions{.state_check_interval = 60});
    for (cluster->advance_time(3s); cluster->get_time() < arrival_time - 500ms; cluster->advance_time(100ms)) {
      cluster->get_site("s1").stall(60ms);
    }
    cluster->advance_time(500ms);
    EXPECT_EQ(cluster->get_site("s1").get_statistics().capacity_limit, "cpu");
  }

  /// Advances by 2 s. s1 stalls once, after the parameter's milliseconds.
  void advance_with_single_stall() {
    cluster->advance_time(GetParam() * 1ms);
    cluster->get_site("s1").stall(120ms);
    cluster->advance_time(2s - GetParam() * 1ms);
  }

  std::optional<SimulatedCluster> cluster;
};

INSTANTIATE_TEST_SUITE_P(StallTimes, OutdatedQuota, testing::Values(100, 250, 400, 550, 1800));

TEST_P(OutdatedQuota, recoveries_take_at_most_2_s_despite_a_single_stall) {
  run_until_arrivals(0);
  cluster->get_site("s2").crash();
  advance_with_single_stall();
  EXPECT_EQ(count_served_players(*cluster, "s1"), 2 * site_player_count);
}

TEST_P(OutdatedQuota, joins_take_at_most_2_s_despite_a_single_stall) {
  constexpr std::size_t join_count = 5;
  run_until_arrivals(join_count);
  advance_with_single_stall();
  EXPECT_EQ(count_served_players(*cluster, "s1") + count_served_players(*cluster, "s2"),
            2 * site_player_count + join_count);
}

/// The only edge loses a part of a resource until limit_end_time. The parameter is the count of residents who stay.
class EndedLimit : public testing::TestWithParam<std::size_t> {
 protected:
  static constexpr Duration limit_start_time = 4s;
  static constexpr Duration limit_end_time = 74s;

  /// The joins at join_time raise the count of players to final_count.
  void start_cluster(const Game& game, double utilization, Duration join_time) {
    Scenario scenario = create_street(1, 120);
    scenario.sites[0].render_extra_cost =
        static_cast<std::uint32_t>(1e6 * utilization / (player_count * ticks_per_second));
    add_players(scenario, player_count, 0, 0);
    for (std::size_t index = GetParam(); index < player_count; ++index) {
      scenario.players[index].waypoints.back().time_s = to_seconds(limit_end_time - 1s);
    }
    for (std::size_t index = GetParam(); index < final_count; ++index) {
      add_player(scenario, 0, 0).waypoints.front().time_s = to_seconds(join_time);
    }
    cluster.emplace(scenario, game, ClusterOptions{.state_check_interval = 60});
  }

  void run_cpu_quota(Duration join_time) {
    start_cluster(get_tiny_game(), 0.4, join_time);
    cluster->advance_time(limit_start_time);
    SimulatedHost& host = get_server().get_host();
    host.set_cpu_quota(0.55 * host.get_core_usage());
    advance_with_stalls(*cluster, random, limit_end_time - limit_start_time, stall_time_max);
    EXPECT_EQ(get_server().get_statistics().capacity_limit, "cpu");
    host.set_cpu_quota(SimulatedHost::unlimited);
  }

  void run_link_limit(Duration join_time) {
    start_cluster(get_creatures_game(), 0, join_time);
    cluster->advance_time(limit_start_time - 1s);
    const std::uint64_t byte_count = get_server().get_statistics().sent_byte_count;
    cluster->advance_time(1s);
    SimulatedHost& host = get_server().get_host();
    host.set_link_speed(static_cast<double>(get_server().get_statistics().sent_byte_count - byte_count) / 4, false);
    EXPECT_TRUE(cluster->run_until([&] { return get_server().get_statistics().capacity_limit == "egress"; }, 3s));
    cluster->advance_time(limit_end_time - cluster->get_time());
    host.set_link_speed(SimulatedHost::unlimited, false);
  }

  /// Expects that s1 serves all players at their full frame rate after delay.
  void expect_full_service(Duration delay = return_time_max) {
    advance_with_stalls(*cluster, random, delay, stall_time_max);
    EXPECT_EQ(count_served_players(*cluster, "s1") - get_server().get_statistics().limited_instance_count, final_count);
  }

  SimulatedEdge& get_server() { return cluster->get_site("s1"); }

  std::size_t final_count = player_count + 12;
  Duration stall_time_max{};
  std::optional<SimulatedCluster> cluster;
  SeededRandom random{1};
};

INSTANTIATE_TEST_SUITE_P(Residents, EndedLimit, testing::Values(0, 2, player_count));

TEST_P(EndedLimit, waiting_joins_are_admitted_after_a_link_limit) {
  run_link_limit(7s);
  expect_full_service();
}

TEST_P(EndedLimit, new_joins_are_admitted_after_a_link_limit) {
  run_link_limit(limit_end_time);
  expect_full_service();
}

TEST_P(EndedLimit, new_joins_are_admitted_after_a_quota) {
  run_cpu_quota(limit_end_time);
  expect_full_service();
}

TEST_P(EndedLimit, waiting_joins_are_admitted_after_a_quota_under_cpu_contention) {
  stall_time_max = 20ms;
  run_cpu_quota(7s);
  expect_full_service();
}

TEST_P(EndedLimit, a_quota_under_cpu_contention_ends_without_a_waiting_join) {
  stall_time_max = 20ms;
  run_cpu_quota(limit_end_time + return_time_max - 1s);
  expect_full_service();
}

using IdleEndedLimit = EndedLimit;

INSTANTIATE_TEST_SUITE_P(Residents, IdleEndedLimit, testing::Values(0, 2));

TEST_P(IdleEndedLimit, a_join_tests_a_recurring_link_limit_at_once) {
  final_count = player_count + 1;
  run_link_limit(limit_end_time + 1s);
  expect_full_service(3s);
}

using BusyEndedLimit = EndedLimit;

INSTANTIATE_TEST_SUITE_P(Residents, BusyEndedLimit, testing::Values(player_count));

TEST_P(BusyEndedLimit, frame_rates_return_after_a_quota_under_long_stalls) {
  stall_time_max = 40ms;
  final_count = player_count;
  run_cpu_quota(limit_end_time);
  expect_full_service();
}

TEST_P(BusyEndedLimit, a_join_is_served_at_once_after_a_recurring_link_limit) {
  final_count = player_count + 1;
  run_link_limit(limit_end_time + 1s);
  expect_full_service(3s);
}

TEST_P(BusyEndedLimit, a_crowd_joins_after_a_recurring_link_limit) {
  final_count = crowd_size;
  run_link_limit(limit_end_time);
  expect_full_service();
}

}  // namespace
}  // namespace twinrender
