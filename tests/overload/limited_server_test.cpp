// Servers that lose CPU time or bandwidth.
#include "overload_support.h"
#include "support/creatures_fixture.h"
#include "support/known_issue.h"

namespace twinrender {
namespace {

constexpr Duration onset_time = 3s;
constexpr Duration settled_time = onset_time + 3s;
constexpr double missed_percent_max = 0.05;

/// Counts the missed refreshes of each player from start_time on.
class GapRecorder final : public HistorySink {
 public:
  struct Player {
    std::optional<Duration> display_time;
    std::int64_t refresh_count = 0;
    std::int64_t missed_count = 0;
    std::int64_t consecutive_missed_count_max = 0;
  };

  void record_frame(std::size_t player_index, const FrameRecord& frame) override {
    Player& player = players[player_index];
    const Duration time = frame.display_us * 1us;
    if (const auto previous_time = std::exchange(player.display_time, time); previous_time && time >= start_time) {
      const std::int64_t refresh_count = count_ticks(time - *previous_time + tick_period / 2);
      player.refresh_count += refresh_count;
      player.missed_count += refresh_count - 1;
      player.consecutive_missed_count_max = std::max(player.consecutive_missed_count_max, refresh_count - 1);
    }
  }
  void record_input(std::size_t /*player_index*/, InputSequence /*sequence*/, InputKind /*kind*/, ByteView /*payload*/,
                    std::int64_t /*created_us*/) override {}
  void record_acknowledgement(std::size_t /*player_index*/, InputSequence /*sequence*/, Tick /*tick*/,
                              std::int64_t /*ack_us*/) override {}
  void record_handover(std::size_t /*player_index*/, const HandoverRecord& /*handover*/) override {}
  void record_join_refusal(std::size_t /*player_index*/, std::int64_t /*time_us*/) override {}
  void record_leave(std::size_t /*player_index*/) override {}

  Duration start_time = settled_time;
  std::map<std::size_t, Player> players;
};

class LimitedServer : public testing::Test {
 protected:
  static constexpr std::size_t resident_count = 40;

  /// The residents of s1 take utilization of its worker.
  void create_scenario(std::size_t site_count, double utilization, double duration_s = 16) {
    scenario = create_street(site_count, duration_s);
    scenario.sites[0].render_extra_cost = static_cast<std::uint32_t>(
        1e6 * utilization / (resident_count * ticks_per_second) - get_tiny_game().get_profile().expected_frame_cost_us);
    add_players(scenario, resident_count, 0, 0);
  }

  void add_arrivals(int player_count, double spread_s) {
    for (int index = 0; index < player_count; ++index) {
      add_player(scenario, 0, 0).waypoints.front().time_s = to_seconds(onset_time) + spread_s * index / player_count;
    }
    gaps.start_time = onset_time;
  }

  /// Returns s1.
  SimulatedEdge& run_until_onset(Duration time = onset_time) {
    cluster.emplace(scenario, *game, ClusterOptions{.state_check_interval = 60, .history = &gaps});
    cluster->advance_time(time);
    return cluster->get_site("s1");
  }

  /// The link carries traffic_ratio times the residents' traffic.
  void limit_link(bool is_stated, double traffic_ratio = 3) {
    may_hedge = !is_stated;
    game = &get_creatures_game();
    SimulatedEdge& server = run_until_onset(onset_time - 1500ms);
    const std::uint64_t initial_byte_count = server.get_statistics().sent_byte_count;
    cluster->advance_time(1s);
    const std::uint64_t bytes_per_s = server.get_statistics().sent_byte_count - initial_byte_count;
    server.get_host().set_link_speed(traffic_ratio * static_cast<double>(bytes_per_s), is_stated);
  }

  /// The players of one of two workers leave, and the demand of the others becomes 1.3 workers.
  void overload_one_worker(std::size_t site_count) {
    scenario = create_street(site_count, 15);
    scenario.sites[0].worker_count = 2;
    for (std::size_t index = 0; index < 2 * resident_count; ++index) {
      ScenarioPlayer& player = add_player(scenario, 0, 0);
      player.waypoints.front().time_s = 0.1 * static_cast<double>(index);
      player.waypoints.back().time_s = index % 2 == 0 ? scenario.duration_s : 9;
    }
    run_until_onset(11s).set_frame_cost(from_seconds(1.3 / (resident_count * ticks_per_second)));
    finish_run();
  }

  /// First frames are costly, idle players are cheap, and peak_load is what their taps would then demand.
  void run_costly_herd() {
    const double idle_cost_s = 0.4 / (resident_count * ticks_per_second);
    SimulatedEdge& server = run_until_onset();
    server.set_frame_cost(from_seconds(1.4 * idle_cost_s));
    cluster->advance_time(500ms);
    server.set_frame_cost(from_seconds(idle_cost_s));
    cluster->advance_time(12s);
    peak_load = 1.35 * idle_cost_s * ticks_per_second * server.get_statistics().instance_count;
  }

  void stall_periodically(Duration stall_time, Duration period, Duration duration) {
    may_hedge = true;
    for (auto count = duration / period; count > 0; --count) {
      cluster->get_site("s1").stall(stall_time);
      cluster->advance_time(period);
    }
  }

  double count_sent_bytes(Duration duration) {
    const SimulatedEdge& server = cluster->get_site("s1");
    const std::uint64_t initial_count = server.get_statistics().sent_byte_count;
    cluster->advance_time(duration);
    return static_cast<double>(server.get_statistics().sent_byte_count - initial_count);
  }

  /// Starts a policer beyond s1's socket that passes 90% of the traffic of the first player_share of the players.
  /// Returns that traffic in bytes per second.
  double congest_path(double player_share = 1) {
    run_until_onset();
    const double bytes_per_s = player_share * count_sent_bytes(1s);
    const auto player_count = static_cast<std::size_t>(player_share * static_cast<double>(scenario.players.size()));
    policer_bytes_per_s = 0.9 * bytes_per_s;
    cluster->set_datagram_filter(
        [this, player_count, busy_end_time = Duration{}](const RadioDatagram& datagram) mutable {
          if (datagram.direction == LinkDirection::uplink || datagram.player_index >= player_count) {
            return true;
          }
          offered_byte_count += datagram.data.size();
          const Duration start_time = std::max(busy_end_time, cluster->get_time());
          if (start_time < cluster->get_time() + 20ms) {
            busy_end_time = start_time + from_seconds(static_cast<double>(datagram.data.size()) / policer_bytes_per_s);
            return true;
          }
          return false;
        });
    return bytes_per_s;
  }

  /// Most players lose 80% of their downlink for 2 s, fade_count times, and otherwise 5%. Returns s1's least capacity.
  std::uint32_t run_radio_fades(int fade_count) {
    create_scenario(1, 0.1, 30);
    const SimulatedEdge& server = run_until_onset();
    const Duration end_time = onset_time + fade_count * 3500ms;
    cluster->set_datagram_filter(
        [this, end_time, random = SeededRandom(scenario.seed)](const RadioDatagram& datagram) mutable {
          const bool is_fading = cluster->get_time() < end_time && (cluster->get_time() - onset_time) % 3500ms < 2s;
          return datagram.direction == LinkDirection::uplink || datagram.player_index >= 3 * resident_count / 4 ||
                 random.draw_uniform(0, 1) > (is_fading ? 0.8 : 0.05);
        });
    std::uint32_t capacity_min = server.get_statistics().capacity;
    for (; cluster->get_time() < end_time + 5s; cluster->advance_time(100ms)) {
      capacity_min = std::min(capacity_min, server.get_statistics().capacity);
    }
    RecordProperty("capacity_min", std::to_string(capacity_min));
    return capacity_min;
  }

  /// Limits the link to 35% of the traffic, and returns how often s1 then ends all frame rate limits.
  int count_link_floods() {
    limit_link(false, 0.35);
    cluster->advance_time(12s);
    int flood_count = 0;
    for (bool was_limited = true; cluster->get_time() < 39s; cluster->advance_time(20ms)) {
      const bool is_limited = cluster->get_site("s1").get_statistics().limited_instance_count > 0;
      flood_count += std::exchange(was_limited, is_limited) && !is_limited ? 1 : 0;
    }
    RecordProperty("flood_count", flood_count);
    return flood_count;
  }

  void finish_run() {
    cluster->advance_time(from_seconds(scenario.duration_s) - 100ms - cluster->get_time());
    statistics = cluster->get_site("s1").get_statistics();
    // Hedges have a rate limit, and none may complete or fail.
    const std::size_t hedge_count = count_attempts(*cluster, "source_returned");
    EXPECT_EQ(count_attempts(*cluster, [](const auto& attempt) { return attempt.kind == AttemptKind::recovery; }),
              hedge_count);
    EXPECT_LE(hedge_count, may_hedge ? (3 + scenario.duration_s / 10) * resident_count : 0);
    RecordProperty("handover_count", std::to_string(cluster->get_player_counters().completed_handover_count));
    RecordProperty("instance_count", std::to_string(statistics.instance_count));
  }

  void check_residents_are_unaffected() {
    finish_run();
    check_missed_refreshes_of_residents();
  }

  void check_missed_refreshes_of_residents() { EXPECT_LE(record_missed_percent(), missed_percent_max); }

  /// Returns the mean of the first player_count players, and records it in the output of --gtest_output.
  double record_missed_percent(std::size_t player_count = resident_count) {
    double missed_percent = 0;
    for (std::size_t index = 0; index < player_count; ++index) {
      const GapRecorder::Player& player = gaps.players.at(index);
      missed_percent += 100.0 * static_cast<double>(player.missed_count) / static_cast<double>(player.refresh_count) /
                        static_cast<double>(player_count);
    }
    RecordProperty("missed_percent", std::to_string(missed_percent));
    return missed_percent;
  }

  /// The other players must get at least every tick_step-th frame.
  void check_degradation(double unaffected_share_min, std::int64_t tick_step) {
    finish_run();
    int unaffected_count = 0;
    for (const auto& [index, player] : gaps.players) {
      unaffected_count += player.missed_count == 0 ? 1 : 0;
      EXPECT_LT(player.consecutive_missed_count_max, tick_step) << "player_index=" << index;
    }
    RecordProperty("unaffected_count", unaffected_count);
    EXPECT_GE(unaffected_count, unaffected_share_min * resident_count);
    EXPECT_GT(statistics.limited_instance_count, 0U);
    EXPECT_TRUE(have_promises_held(cluster->evaluate_run()));
  }

  const Game* game = &get_tiny_game();
  Scenario scenario;
  GapRecorder gaps;
  std::optional<SimulatedCluster> cluster;
  EdgeStatistics statistics;
  /// Set if s1 may be silent for two frames, which looks like the start of a crash.
  bool may_hedge = false;
  double peak_load = 0;
  std::uint64_t offered_byte_count = 0;  ///< At the policer of congest_path().
  double policer_bytes_per_s = 0;
};

class SeededLimitedServer : public LimitedServer, public testing::WithParamInterface<std::uint64_t> {};

INSTANTIATE_TEST_SUITE_P(Seeds, SeededLimitedServer,
                         testing::Values(1, 14300000, 14300001, 14300002, 14300003, 14300004));

TEST_F(LimitedServer, protects_its_residents_from_a_herd) {
  create_scenario(1, 0.6, 10);
  add_arrivals(300, 0);
  run_until_onset();
  check_residents_are_unaffected();
  EXPECT_GE(statistics.instance_count, resident_count * 0.8 / 0.6);
}

TEST_F(LimitedServer, keeps_slack_from_handovers_after_a_herd_until_it_has_measured_their_play) {
  create_scenario(2, 0.4, 18);
  add_arrivals(15, 0);
  add_players(scenario, 60, 200, 0);
  run_costly_herd();
  EXPECT_GT(count_served_players(*cluster, "s1"), resident_count + 15);
  EXPECT_LE(peak_load, 0.95);
}

TEST_F(LimitedServer, keeps_slack_from_joins_after_a_herd) {
  create_scenario(1, 0.4, 18);
  add_arrivals(300, 0);
  run_costly_herd();
  EXPECT_LE(peak_load, 0.95);
}

TEST_F(LimitedServer, known_issue_keeps_slack_from_a_herd_of_joins_while_empty) {
  create_scenario(1, 0.4, 18);
  scenario.players.clear();
  add_arrivals(300, 0);
  run_costly_herd();
  RecordProperty("peak_load", std::to_string(peak_load));
  EXPECT_LE(peak_load, 1) << "joins must not refill the edge at the cost of idle players";
  EXPECT_KNOWN_FAILURE(EXPECT_LE(peak_load, 0.95));
}

TEST_F(LimitedServer, admits_joins_again_once_it_has_measured_the_play_of_a_herd) {
  create_scenario(1, 0.4, 46);
  add_arrivals(60, 0);
  run_costly_herd();
  finish_run();
  EXPECT_GE(statistics.instance_count, resident_count * 0.8 / 0.4);
}

TEST_F(LimitedServer, admits_only_what_its_cpu_quota_allows) {
  create_scenario(1, 0.2, 10);
  add_arrivals(100, 0);
  run_until_onset(1s).get_host().set_cpu_quota(0.3, true);
  check_residents_are_unaffected();
  EXPECT_EQ(statistics.capacity_limit, "cpu");
  EXPECT_GE(statistics.instance_count, resident_count * 0.8 * 0.3 / 0.2);
}

TEST_F(LimitedServer, admits_only_what_its_interface_carries) {
  create_scenario(1, 0.1);
  add_arrivals(60, 0);
  limit_link(true);
  check_residents_are_unaffected();
  EXPECT_EQ(statistics.capacity_limit, "egress");
}

TEST_F(LimitedServer, protects_its_residents_from_a_herd_that_exceeds_a_shaped_link) {
  create_scenario(1, 0.1);
  add_arrivals(160, 0);
  limit_link(false);
  check_residents_are_unaffected();
  EXPECT_LE(statistics.instance_count, 3 * resident_count);
}

TEST_F(LimitedServer, protects_its_residents_while_arrivals_keep_testing_a_shaped_link) {
  create_scenario(1, 0.1, 60);
  add_arrivals(160, 0);
  limit_link(false);
  check_residents_are_unaffected();
}

TEST_F(LimitedServer, does_not_oscillate_under_a_lasting_link_limit) {
  create_scenario(2, 0.1, 300);
  gaps.start_time = onset_time + 10s;
  limit_link(false, 0.6);
  check_residents_are_unaffected();
  EXPECT_LE(cluster->get_player_counters().completed_handover_count, 2 * resident_count);
}

TEST_F(LimitedServer, known_issue_a_lasting_link_limit_above_their_mean_traffic_does_not_affect_the_residents) {
  create_scenario(1, 0.1, 60);
  gaps.start_time = onset_time + 10s;
  limit_link(false, 1.1);
  finish_run();
  EXPECT_KNOWN_FAILURE(check_missed_refreshes_of_residents());
}

/// The parameter is the seed.
class LastingLinkLimit : public LimitedServer, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(Seeds, LastingLinkLimit, testing::Range(1, 51));

TEST_P(LastingLinkLimit, beside_a_free_neighbor_affects_no_residents) {
  create_scenario(2, 0.1, 60);
  gaps.start_time = onset_time + 10s;
  scenario.seed = GetParam();
  limit_link(false, 1.1);
  finish_run();
  EXPECT_LE(record_missed_percent(), missed_percent_max);
}

TEST_F(LimitedServer, a_waiting_join_floods_a_lasting_link_limit_at_most_once) {
  create_scenario(1, 0.1, 40);
  add_player(scenario, 0, 0).waypoints.front().time_s = 15;
  EXPECT_LE(count_link_floods(), 1);
}

TEST_F(LimitedServer, a_waiting_recovery_floods_a_lasting_link_limit_at_most_once) {
  create_scenario(2, 0.1, 40);
  scenario.sites[1].max_sessions = 1;
  add_player(scenario, street_site_spacing_m, street_site_spacing_m);
  scenario.faults = {{.at_s = 15, .action = FaultAction::kill, .target = FaultTarget::edge_site, .target_index = 1}};
  const int flood_count = count_link_floods();
  EXPECT_LE(flood_count, 1);
}

TEST_F(LimitedServer, admits_only_what_fits_single_workers) {
  scenario = create_street(1, 6);
  scenario.sites[0].worker_count = 3;
  scenario.sites[0].render_extra_cost = 8500;
  add_players(scenario, 5, 0, 0);
  run_until_onset();
  finish_run();
  EXPECT_EQ(statistics.instance_count, 2U) << "joins must leave the headroom";
  EXPECT_EQ(statistics.capacity, 3U);
}

TEST_F(LimitedServer, uses_all_its_workers_when_the_frame_cost_rises) {
  create_scenario(1, 0.4, 8);
  scenario.sites[0].worker_count = 3;
  run_until_onset().set_frame_cost(from_seconds(1.8 / (resident_count * ticks_per_second)));
  check_residents_are_unaffected();
}

TEST_F(LimitedServer, limits_the_sessions_of_one_overloaded_worker) {
  overload_one_worker(1);
  EXPECT_GT(statistics.limited_instance_count, 0U);
  EXPECT_LE(statistics.limited_instance_count, 2 * resident_count / 3);
}

TEST_F(LimitedServer, sheds_the_excess_of_one_overloaded_worker) {
  overload_one_worker(2);
  EXPECT_EQ(statistics.limited_instance_count, 0U);
  EXPECT_NEAR(statistics.instance_count, resident_count * 0.9 / 1.3, 4);
}

TEST_F(LimitedServer, hands_over_enough_players_within_3_s_of_a_cpu_limit) {
  may_hedge = true;
  create_scenario(2, 0.2);
  scenario.faults = {{.at_s = to_seconds(onset_time),
                      .action = FaultAction::limit_cpu,
                      .target = FaultTarget::edge_site,
                      .cpu_percent = 75}};
  run_until_onset();
  check_residents_are_unaffected();
  EXPECT_LE(statistics.instance_count, 0.75 * resident_count);
}

TEST_F(LimitedServer, does_not_oscillate_under_a_lasting_cpu_limit) {
  may_hedge = true;
  create_scenario(2, 0.2, 120);
  run_until_onset().get_host().set_cpu_quota(0.15);
  check_residents_are_unaffected();
  EXPECT_LE(cluster->get_player_counters().completed_handover_count, 2 * resident_count);
}

TEST_F(LimitedServer, protects_its_residents_while_recoveries_keep_testing_a_cpu_quota) {
  create_scenario(2, 0.25, 120);
  scenario.sites[1].max_sessions = 31;
  add_players(scenario, 30, street_site_spacing_m, street_site_spacing_m);
  SimulatedEdge& server = run_until_onset();
  server.get_host().set_cpu_quota(0.3);
  // A cost peak reveals the quota.
  const double frame_cost_s = 0.25 / (resident_count * ticks_per_second);
  server.set_frame_cost(from_seconds(2 * frame_cost_s));
  cluster->advance_time(800ms);
  server.set_frame_cost(from_seconds(frame_cost_s));
  cluster->advance_time(3s);
  cluster->get_site("s2").crash();
  cluster->advance_time(110s);
  EXPECT_EQ(server.get_statistics().capacity_limit, "cpu");
  EXPECT_LE(server.get_statistics().instance_count, resident_count * 0.3 / 0.25);
  check_missed_refreshes_of_residents();
}

TEST_F(LimitedServer, is_evacuated_while_it_stalls_and_returns_afterwards) {
  create_scenario(2, 0.2, 45);
  const SimulatedEdge& server = run_until_onset();
  stall_periodically(60ms, 100ms, 6s);
  EXPECT_NE(server.get_statistics().slow_cause, "");
  EXPECT_EQ(count_served_players(*cluster, "s1"), 0U);
  EXPECT_GT(count_attempts(*cluster, "source_slow"), 0U);
  check_residents_are_unaffected();
  EXPECT_EQ(statistics.slow_cause, "");
  EXPECT_EQ(statistics.slow_period_count, 1U);
  EXPECT_EQ(statistics.instance_count, resident_count);
}

TEST_F(LimitedServer, is_evacuated_within_3_s_if_it_is_stopped_for_a_quarter_of_the_time) {
  create_scenario(2, 0.2, 10);
  run_until_onset();
  stall_periodically(25ms, 100ms, 6s);
  check_residents_are_unaffected();
  EXPECT_EQ(statistics.instance_count, 0U);
}

TEST_F(LimitedServer, is_not_slow_if_the_slack_covers_its_occasional_stalls) {
  create_scenario(2, 0.2, 24);
  run_until_onset();
  for (int round = 0; round < 6; ++round) {
    for (const Duration stall_time : {10ms, 20ms, 30ms}) {
      stall_periodically(stall_time, 1s, 1s);
    }
  }
  finish_run();
  EXPECT_EQ(statistics.slow_period_count, 0U);
  EXPECT_EQ(cluster->get_player_counters().completed_handover_count, 0U);
}

TEST_F(LimitedServer, keeps_its_players_and_their_frame_rate_through_a_burst_of_stolen_time) {
  create_scenario(2, 0.2, 8);
  gaps.start_time = onset_time + 600ms;
  run_until_onset();
  stall_periodically(70ms, 100ms, 400ms);
  check_residents_are_unaffected();
  EXPECT_EQ(cluster->get_player_counters().completed_handover_count, 0U);
}

TEST_F(LimitedServer, disregards_the_lateness_during_a_restart_of_the_logic_tier) {
  create_scenario(2, 0.2);
  scenario.faults = {
      {.at_s = to_seconds(onset_time), .action = FaultAction::kill, .target = FaultTarget::logic_all, .duration_s = 2}};
  gaps.start_time = onset_time + 5s;
  const std::uint32_t capacity = run_until_onset().get_statistics().capacity;
  // The probes of all clients load the machine.
  stall_periodically(70ms, 100ms, 2s);
  check_residents_are_unaffected();
  EXPECT_EQ(statistics.slow_period_count, 0U);
  EXPECT_GE(statistics.capacity, 0.9 * capacity);
  EXPECT_EQ(cluster->get_player_counters().completed_handover_count, 0U);
}

TEST_F(LimitedServer, halves_the_frame_rate_of_the_fewest_players_on_a_shared_core) {
  create_scenario(1, 1.33 * 0.5);
  run_until_onset().set_cpu_share(0.5);
  check_degradation(0.3, 2);
}

TEST_P(SeededLimitedServer, halves_the_frame_rate_of_the_fewest_players_under_an_unstated_quota) {
  create_scenario(1, 1.33 * 0.3);
  scenario.seed = GetParam();
  run_until_onset().get_host().set_cpu_quota(0.3);
  check_degradation(0.2, 2);
}

class UnstatedQuota : public LimitedServer, public testing::WithParamInterface<int> {
 public:
  static constexpr int seed_count = 40;

 protected:
  /// Returns in how many of seed_count seeds a player misses two refreshes in a row.
  int count_frozen_seeds(int first_seed) {
    create_scenario(1, 1.33 * 0.3);
    int frozen_count = 0;
    for (const int seed : std::views::iota(first_seed, first_seed + seed_count)) {
      scenario.seed = seed;
      gaps.players.clear();
      run_until_onset().get_host().set_cpu_quota(0.3);
      finish_run();
      const auto is_frozen = [](const auto& player) { return player.second.consecutive_missed_count_max >= 2; };
      frozen_count += std::ranges::any_of(gaps.players, is_frozen) ? 1 : 0;
    }
    return frozen_count;
  }
};

TEST_F(UnstatedQuota, costs_no_two_refreshes_in_a_row_with_the_first_seeds) {
  EXPECT_EQ(count_frozen_seeds(1), 0);
}

using FurtherUnstatedQuota = UnstatedQuota;

INSTANTIATE_TEST_SUITE_P(FirstSeeds, FurtherUnstatedQuota,
                         testing::Range(1 + UnstatedQuota::seed_count, 401, UnstatedQuota::seed_count));

/// About one seed in 400 has such a player, after the allowance has exceeded the quota. Each change of the timing
/// selects other seeds, or none, so the expected failure of that is the test with an overestimated quota.
TEST_P(FurtherUnstatedQuota, costs_two_refreshes_in_a_row_with_at_most_two_seeds) {
  EXPECT_LE(count_frozen_seeds(GetParam()), 2);
}

TEST_F(LimitedServer, known_issue_an_overestimated_quota_costs_no_two_refreshes_in_a_row) {
  create_scenario(1, 1.33 * 0.3, 30);
  SimulatedHost& host = run_until_onset().get_host();
  host.set_cpu_quota(0.3);
  cluster->advance_time(2s);
  host.set_cpu_quota(0.28);
  finish_run();
  const bool has_gap = std::ranges::any_of(
      gaps.players, [](const auto& player) { return player.second.consecutive_missed_count_max >= 2; });
  EXPECT_KNOWN_FAILURE(EXPECT_FALSE(has_gap));
}

TEST_F(LimitedServer, paces_itself_to_a_stated_quota_so_that_its_oldest_players_miss_nothing) {
  create_scenario(1, 0.2, 8);
  gaps.start_time = onset_time;
  run_until_onset(1s).get_host().set_cpu_quota(0.3, true);
  cluster->advance_time(onset_time - 1s);
  // The demand becomes 1.33 times the quota.
  cluster->get_site("s1").set_frame_cost(from_seconds(0.4 / (resident_count * ticks_per_second)));
  check_degradation(0.2, ticks_per_second / 2);
}

/// Frames of about 20 µs, beside which the cost of datagrams and omitted ticks is significant.
class CheapFrames : public LimitedServer {
 protected:
  SimulatedEdge& start_players(std::size_t player_count, Duration time) {
    scenario = create_street(1, 25);
    add_players(scenario, player_count, 0, 0);
    SimulatedEdge& server = run_until_onset(time);
    server.set_advance_cost(3us);
    return server;
  }

  /// Draws a new cost within 40% of the mean every 200 ms.
  void vary_frame_cost(Duration end_time) {
    SeededRandom random(scenario.seed);
    for (; cluster->get_time() < end_time; cluster->advance_time(200ms)) {
      cluster->get_site("s1").set_frame_cost(from_seconds(20e-6 * (1 + random.draw_uniform(-0.4, 0.4))));
    }
  }

  void check_unaffected_players() {
    gaps.start_time = cluster->get_time() + 3s;
    vary_frame_cost(20s);
    const auto unaffected_count =
        std::ranges::count_if(gaps.players, [](const auto& player) { return player.second.missed_count == 0; });
    RecordProperty("unaffected_count", std::to_string(unaffected_count));
    EXPECT_GE(unaffected_count, std::ssize(gaps.players) / 5);
  }

  void SetUp() override { gaps.start_time = Duration::max(); }
};

TEST_F(CheapFrames, a_quota_leaves_a_fifth_of_the_players_unaffected_while_the_cost_varies) {
  SimulatedHost& host = start_players(300, 5s).get_host();
  host.set_cpu_quota(0.75 * host.get_core_usage(), true);
  check_unaffected_players();
}

TEST_F(CheapFrames, a_shared_core_leaves_a_fifth_of_the_players_unaffected_while_the_cost_varies) {
  SimulatedEdge& server = start_players(300, 5s);
  server.set_cpu_share(0.75 * server.get_host().get_core_usage());
  check_unaffected_players();
}

TEST_F(CheapFrames, a_waiting_herd_does_not_affect_the_residents_while_the_cost_varies) {
  scenario = create_street(1, 25);
  add_players(scenario, 100, 0, 0);
  add_arrivals(750, 0);
  run_until_onset(1s).set_cpu_share(0.22);
  vary_frame_cost(12s);
  EXPECT_GT(cluster->get_site("s1").get_statistics().instance_count, 100U);
  EXPECT_LE(record_missed_percent(100), missed_percent_max);
}

TEST_F(LimitedServer, causes_no_recovery_with_a_quarter_of_its_cpu_time) {
  may_hedge = true;
  create_scenario(2, 0.4);
  gaps.start_time = onset_time + 5s;
  run_until_onset().get_host().set_cpu_quota(0.1, true);
  check_residents_are_unaffected();
}

TEST_F(LimitedServer, known_issue_players_with_cheap_frames_hand_over_from_a_quarter_of_the_cpu_time) {
  scenario = create_street(2, 12);
  add_players(scenario, 70, 0, 0);
  SimulatedHost& host = run_until_onset().get_host();
  host.set_cpu_quota(host.get_core_usage() / 4, true);
  cluster->advance_time(8s);
  EXPECT_KNOWN_FAILURE(check_missed_refreshes_of_residents());
  const std::size_t recovery_count = count_attempts(*cluster, [](const HandoverRecord& attempt) {
    return attempt.kind == AttemptKind::recovery && attempt.outcome == AttemptOutcome::completed;
  });
  EXPECT_KNOWN_FAILURE(EXPECT_EQ(recovery_count, 0U));
}

TEST_F(LimitedServer, keeps_its_players_through_3_s_of_irregular_stalls) {
  create_scenario(2, 0.2, 10);
  gaps.start_time = onset_time + 4s;
  run_until_onset();
  SeededRandom random(1);
  while (cluster->get_time() < onset_time + 3s) {
    const Duration period = from_seconds(random.draw_uniform(0.08, 0.25));
    stall_periodically(from_seconds(random.draw_uniform(0.02, 0.07)), period, period);
  }
  check_residents_are_unaffected();
  EXPECT_EQ(cluster->get_player_counters().completed_handover_count, 0U);
}

TEST_F(LimitedServer, keeps_a_picture_for_all_with_a_third_of_its_core) {
  create_scenario(1, 0.8);
  SimulatedEdge& server = run_until_onset();
  const std::uint32_t capacity = server.get_statistics().capacity;
  server.set_cpu_share(1.0 / 3);
  check_degradation(0.2, 6);
  EXPECT_NEAR(statistics.capacity, capacity / 3.0, 2);
}

TEST_F(LimitedServer, restores_the_frame_rates_when_its_core_returns) {
  create_scenario(1, 0.66, 10);
  SimulatedEdge& server = run_until_onset();
  server.set_cpu_share(0.5);
  cluster->advance_time(1500ms);
  EXPECT_GT(server.get_statistics().limited_instance_count, 0U);
  server.set_cpu_share(1);
  check_residents_are_unaffected();
}

TEST_F(LimitedServer, handovers_from_a_stalling_server_do_not_freeze) {
  create_scenario(2, 0.2, 10);
  run_until_onset();
  stall_periodically(60ms, 100ms, 6s);
  ASSERT_GT(count_attempts(*cluster, "source_slow"), resident_count / 2);
  EXPECT_EQ(cluster->evaluate_run().get_figure("freeze_nothing_excluded_p99_ms"), 0);
}

TEST_F(LimitedServer, repairs_do_not_multiply_the_load_of_a_congested_path) {
  create_scenario(1, 0.1, 60);
  const double bytes_per_s = congest_path();
  cluster->advance_time(4s);
  const double load_ratio = count_sent_bytes(4s) / (4 * bytes_per_s);
  RecordProperty("load_ratio", std::to_string(load_ratio));
  EXPECT_LT(load_ratio, 1.5);
  const double lasting_load_ratio = count_sent_bytes(40s) / (40 * bytes_per_s);
  RecordProperty("lasting_load_ratio", std::to_string(lasting_load_ratio));
  EXPECT_LT(lasting_load_ratio, 1.5);
  RecordProperty("missed_count", std::to_string(cluster->get_player_counters().missed_refresh_count));
}

/// The parameters are the path's rates during and after the dip, in percent of the traffic, and the dip's seconds.
class PathRateDip : public LimitedServer, public testing::WithParamInterface<std::tuple<int, int, int>> {
 protected:
  /// Returns the lowest mean frame rate of three intervals of 5 s, which start 15 s after the dip.
  double measure_frame_rate_after_dip() {
    const auto [dip_percent, restored_percent, duration_s] = GetParam();
    constexpr std::size_t player_count = 12;
    scenario = create_street(1, 90);
    add_players(scenario, player_count, 0, 0);
    const double bytes_per_s = congest_path();
    policer_bytes_per_s = bytes_per_s * dip_percent / 100;
    cluster->advance_time(duration_s * 1s);
    policer_bytes_per_s = bytes_per_s * restored_percent / 100;
    cluster->advance_time(15s);
    double frames_per_s = ticks_per_second;
    for (int interval_index = 0; interval_index < 3; ++interval_index) {
      const std::uint64_t initial_count = cluster->get_player_counters().frame_count;
      cluster->advance_time(5s);
      const auto frame_count = static_cast<double>(cluster->get_player_counters().frame_count - initial_count);
      frames_per_s = std::min(frames_per_s, frame_count / (5 * player_count));
    }
    return frames_per_s;
  }
};

INSTANTIATE_TEST_SUITE_P(Faults, PathRateDip,
                         testing::Combine(testing::Values(10, 30, 60), testing::Values(130, 180),
                                          testing::Values(2, 4, 12)));
INSTANTIATE_TEST_SUITE_P(NearOutages, PathRateDip,
                         testing::Combine(testing::Values(2), testing::Values(130, 180), testing::Values(2, 3, 12)));

TEST_P(PathRateDip, frame_rates_return_within_15_s) {
  EXPECT_GE(measure_frame_rate_after_dip(), ticks_per_second - 1);
}

TEST_F(LimitedServer, a_path_that_is_too_slow_without_repairs_is_not_flooded) {
  scenario = create_street(1, 60);
  add_players(scenario, 12, 0, 0);
  const double bytes_per_s = congest_path();
  policer_bytes_per_s = 0.3 * bytes_per_s;
  cluster->advance_time(10s);
  const double load_ratio = count_sent_bytes(20s) / (20 * bytes_per_s);
  RecordProperty("load_ratio", std::to_string(load_ratio));
  EXPECT_LT(load_ratio, 1.5);
}

class DippingPath : public LimitedServer {
 protected:
  DippingPath() {
    scenario = create_street(1, 60);
    add_players(scenario, 12, 0, 0);
  }

  /// Returns the load of the 2 s behind the bottleneck before its dip, relative to that without the bottleneck.
  double start_bottleneck(Duration queue_delay_max) {
    const SimulatedEdge& server = run_until_onset();
    bytes_per_s = count_sent_bytes(1s);
    const Duration dip_start_time = cluster->get_time() + 2s;
    cluster->set_datagram_filter([=, this, &server, busy_end_time = Duration{}](const RadioDatagram& datagram) mutable {
      const Duration start_time = std::max(busy_end_time, cluster->get_time());
      if (datagram.direction == LinkDirection::downlink && start_time < cluster->get_time() + queue_delay_max) {
        const double rate_ratio = start_time >= dip_start_time && start_time < dip_start_time + 2s ? 0.3 : 1.8;
        busy_end_time =
            start_time + from_seconds(static_cast<double>(datagram.data.size()) / (rate_ratio * bytes_per_s));
        cluster->schedule_at(busy_end_time, [&server, player = cluster->get_players()[datagram.player_index].get(),
                                             data = Bytes(datagram.data.begin(), datagram.data.end())] {
          player->receive_datagram(server.get_site().address, data);
        });
      }
      return datagram.direction == LinkDirection::uplink;
    });
    return count_sent_bytes(2s) / (2 * bytes_per_s);
  }

  /// Returns the load from 15 s after the dip on, relative to that without the bottleneck.
  double measure_load_ratio_after_dip() {
    cluster->advance_time(2s + 15s);
    return count_sent_bytes(5s) / (5 * bytes_per_s);
  }

  double measure_load_ratio(Duration queue_delay_max) {
    EXPECT_LT(start_bottleneck(queue_delay_max), 1.5) << "before the dip";
    return measure_load_ratio_after_dip();
  }

  double bytes_per_s = 0;
};

TEST_F(DippingPath, with_a_queue_of_600_ms_is_not_flooded_15_s_after_a_dip) {
  EXPECT_LT(measure_load_ratio(50ms), 1.5);
  const double load_ratio = measure_load_ratio(600ms);
  RecordProperty("load_ratio", std::to_string(load_ratio));
  EXPECT_LT(load_ratio, 1.5);
}

TEST_F(DippingPath, is_flooded_before_its_dip_with_at_most_two_seeds) {
  int flooded_count = 0;
  for (scenario.seed = 1; scenario.seed <= 48; ++scenario.seed) {
    flooded_count += start_bottleneck(50ms) < 1.5 ? 0 : 1;
  }
  EXPECT_LE(flooded_count, 2);
}

TEST_F(DippingPath, known_issue_is_not_flooded_before_its_dip_with_any_seed) {
  double load_ratio = 0;
  for (scenario.seed = 1; scenario.seed <= 300 && load_ratio < 1.5; ++scenario.seed) {
    load_ratio = start_bottleneck(50ms);
  }
  EXPECT_KNOWN_FAILURE(EXPECT_LT(load_ratio, 1.5));
}

TEST_F(DippingPath, known_issue_with_a_queue_of_50_ms_is_not_flooded_15_s_after_a_dip) {
  double load_ratio = 0;
  for (scenario.seed = 1; scenario.seed <= 200 && load_ratio < 1.5; ++scenario.seed) {
    start_bottleneck(50ms);
    load_ratio = measure_load_ratio_after_dip();
  }
  EXPECT_KNOWN_FAILURE(EXPECT_LT(load_ratio, 1.5));
}

class SeededDippingPath : public DippingPath, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(Seeds, SeededDippingPath, testing::Range(1, 49));

TEST_P(SeededDippingPath, with_a_queue_of_50_ms_gets_no_more_than_it_carries_15_s_after_a_dip) {
  scenario.seed = GetParam();
  start_bottleneck(50ms);
  const double load_ratio = measure_load_ratio_after_dip();
  RecordProperty("load_ratio", std::to_string(load_ratio));
  EXPECT_LT(load_ratio, 1.8);
}

TEST_F(LimitedServer, repairs_do_not_multiply_the_load_of_a_path_with_few_sessions) {
  scenario = create_street(1, 60);
  add_players(scenario, 6, 0, 0);
  const double bytes_per_s = congest_path();
  cluster->advance_time(4s);
  const double load_ratio = count_sent_bytes(20s) / (20 * bytes_per_s);
  RecordProperty("load_ratio", std::to_string(load_ratio));
  EXPECT_LT(load_ratio, 1.5);
}

TEST_F(LimitedServer, repairs_do_not_multiply_the_load_of_a_path_with_under_half_of_the_sessions) {
  create_scenario(1, 0.1, 60);
  const double bytes_per_s = congest_path(0.4);
  cluster->advance_time(4s);
  offered_byte_count = 0;
  cluster->advance_time(20s);
  const double load_ratio = static_cast<double>(offered_byte_count) / (20 * bytes_per_s);
  RecordProperty("load_ratio", std::to_string(load_ratio));
  EXPECT_LT(load_ratio, 1.5);
}

TEST_F(LimitedServer, a_shared_queue_does_not_double_the_load) {
  create_scenario(1, 0.1, 12);
  for (int index = 0; index < 4; ++index) {
    add_players(scenario, resident_count, 0, 0);
  }
  for (int index = 0; index < 8; ++index) {
    scenario.link_events.push_back(
        {.start_s = 4.0 + index, .end_s = 4.2 + index, .direction = LinkDirection::downlink, .is_stall = true});
  }
  run_until_onset(10800ms);
  const double idle_byte_count = count_sent_bytes(200ms);
  const double load_ratio = count_sent_bytes(200ms) / idle_byte_count;
  RecordProperty("load_ratio", std::to_string(load_ratio));
  EXPECT_LT(load_ratio, 2);
}

TEST_F(LimitedServer, keeps_its_capacity_after_a_radio_fade) {
  EXPECT_GT(run_radio_fades(1), 4 * resident_count);
}

TEST_F(LimitedServer, keeps_its_capacity_after_consecutive_radio_fades) {
  EXPECT_GT(run_radio_fades(5), 4 * resident_count);
}

TEST_F(LimitedServer, known_issue_a_cpu_limit_of_the_destination_does_not_freeze_a_handover) {
  scenario = create_street(2, 14);
  add_players(scenario, 2, street_site_spacing_m, street_site_spacing_m);
  add_players(scenario, 8, 80, 290);
  scenario.faults = {{.at_s = to_seconds(onset_time),
                      .action = FaultAction::limit_cpu,
                      .target = FaultTarget::edge_site,
                      .target_index = 1,
                      .cpu_percent = 90}};
  double freeze_ms = 0;
  for (; scenario.seed <= 40 && freeze_ms == 0; ++scenario.seed) {
    cluster.reset();
    gaps = {};
    run_until_onset();
    cluster->advance_time(10s);
    freeze_ms = record_figure(cluster->evaluate_run(), "freeze_nothing_excluded_p99_ms");
  }
  EXPECT_KNOWN_FAILURE(EXPECT_EQ(freeze_ms, 0));
}

TEST_F(LimitedServer, known_issue_one_slow_call_of_a_renderer_does_not_freeze_the_other_sessions) {
  create_scenario(1, 0.1, 6);
  scenario.sites[0].worker_count = 2;
  SimulatedEdge& server = run_until_onset();
  const std::uint64_t frame_count = server.get_statistics().rendered_frame_count;
  server.set_frame_cost(200ms);
  ASSERT_TRUE(cluster->run_until([&] { return server.get_statistics().rendered_frame_count > frame_count; }, 1s));
  server.set_frame_cost(20us);
  cluster->advance_time(1s);
  EXPECT_KNOWN_FAILURE(EXPECT_EQ(cluster->get_player_counters().missed_refresh_count, 0U));
}

TEST_F(LimitedServer, a_drain_continues_after_three_failed_handovers) {
  scenario = create_street(4, 30);
  add_player(scenario, 0, 0);
  SimulatedEdge& server = run_until_onset();
  const auto set_throwing_call = [&](std::optional<GameCall> call) {
    for (const char* site_id : {"s2", "s3", "s4"}) {
      cluster->get_site(site_id).set_throwing_call(call);
    }
  };
  set_throwing_call(GameCall::render);
  server.get_node().start_drain(100, server.read_clock() + 24s);
  ASSERT_TRUE(cluster->run_until([&] { return count_attempts(*cluster, "renderer_failed") == 3; }, 10s));
  set_throwing_call(std::nullopt);
  cluster->advance_time(15s);
  EXPECT_EQ(count_served_players(*cluster, "s1"), 0U);
}

}  // namespace
}  // namespace twinrender
