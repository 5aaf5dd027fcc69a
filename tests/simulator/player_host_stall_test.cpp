// A stall of the load generator's host must not change what its clients ask of the edges, nor hide a late edge.
#include "faults/stolen_slices.h"
#include "support/known_issue.h"
#include "support/simulated_street.h"

namespace twinrender {
namespace {

struct StallPattern {
  const char* name;
  HostSlowdown slowdown;
  double tap_latency_max_ms = 120;
};

struct StallResult {
  std::uint64_t missed_refresh_count = 0;
  Duration pose_lead_max{};
  std::uint64_t admitted_count = 0;
  std::uint64_t rendered_frame_count = 0;
  std::uint64_t sent_byte_count = 0;
  Evaluation evaluation;
};

/// Returns 20 players who ride from s1 to s2 in 14 s.
Scenario create_scenario() {
  Scenario scenario = create_street(2, 14);
  scenario.warmup_s = 2;
  for (int index = 0; index < 20; ++index) {
    add_player(scenario, 40 + 4 * index, 290);
  }
  return scenario;
}

/// Plays scenario with all players on one host, which has slowdown.
StallResult play_scenario(const Scenario& scenario, const std::optional<HostSlowdown>& slowdown) {
  SimulatedCluster cluster(scenario, get_tiny_game());
  if (slowdown) {
    const Scenario host{.seed = 7, .duration_s = scenario.duration_s, .host_slowdowns = {*slowdown}};
    StolenSlices slices(host, 0);
    while (const std::optional<StolenSlice> slice = slices.draw_next_slice()) {
      cluster.schedule_at(from_seconds(slice->start_s), [&cluster, length_s = slice->end_s - slice->start_s] {
        for (const auto& player : cluster.get_players()) {
          player->steal_cpu_time(from_seconds(length_s));
        }
      });
    }
  }
  StallResult result;
  cluster.advance_time(2s);
  while (cluster.get_time() < from_seconds(scenario.duration_s) - 100ms) {
    cluster.advance_time(50ms);
    for (const auto& player : cluster.get_players()) {
      result.pose_lead_max = std::max(result.pose_lead_max, player->get_client().get_pose_lead());
    }
  }
  cluster.run_to_end();
  result.missed_refresh_count = cluster.get_player_counters().missed_refresh_count;
  for (const auto& site : cluster.get_sites()) {
    const EdgeStatistics statistics = site->get_statistics();
    result.admitted_count += statistics.admitted_count;
    result.rendered_frame_count += statistics.rendered_frame_count;
    result.sent_byte_count += statistics.sent_byte_count;
  }
  result.evaluation = cluster.evaluate_run();
  return result;
}

class PlayerHostStall : public testing::TestWithParam<StallPattern> {};

TEST_P(PlayerHostStall, costs_no_refresh_and_adds_no_load) {
  const StallResult control = play_scenario(create_scenario(), std::nullopt);
  const StallResult stalled = play_scenario(create_scenario(), GetParam().slowdown);
  EXPECT_TRUE(have_promises_held(stalled.evaluation));
  EXPECT_EQ(stalled.missed_refresh_count, 0);
  EXPECT_LE(stalled.pose_lead_max, control.pose_lead_max + 1ms);
  EXPECT_EQ(stalled.admitted_count, control.admitted_count);
  EXPECT_LE(stalled.rendered_frame_count, control.rendered_frame_count * 101 / 100);
  EXPECT_LE(stalled.sent_byte_count, control.sent_byte_count * 103 / 100);
  EXPECT_NEAR(*stalled.evaluation.get_figure("tap_count"), *control.evaluation.get_figure("tap_count"), 10);
  EXPECT_LE(stalled.evaluation.get_figure("tap_latency_p99_ms"), GetParam().tap_latency_max_ms);
}

TEST_P(PlayerHostStall, hides_no_stall_of_an_edge) {
  Scenario scenario = create_scenario();
  scenario.node_stalls = {{FaultTarget::edge_site, 0, 3.5, 3.6, 1, 0.12}};
  const std::uint64_t expected_count = play_scenario(scenario, std::nullopt).missed_refresh_count;
  ASSERT_GT(expected_count, 80);
  EXPECT_GE(play_scenario(scenario, GetParam().slowdown).missed_refresh_count, expected_count * 9 / 10);
}

constexpr double start_s = 3;
constexpr double end_s = 12;
INSTANTIATE_TEST_SUITE_P(Patterns, PlayerHostStall,
                         testing::Values(StallPattern{"slices_of_40_percent", {{}, {}, start_s, end_s, 40}},
                                         StallPattern{"slices_of_80_percent", {{}, {}, start_s, end_s, 80}},
                                         StallPattern{"long_slices", {{}, {}, start_s, end_s, 60, 10, 40}},
                                         StallPattern{"stalls_of_50_ms", {{}, {}, start_s, end_s, 5, 50, 50}},
                                         StallPattern{"stalls_of_100_ms", {{}, {}, start_s, end_s, 10, 100, 100}},
                                         StallPattern{"stalls_of_200_ms", {{}, {}, start_s, end_s, 20, 200, 200}, 200}),
                         [](const auto& pattern) { return pattern.param.name; });

TEST(PlayerHostStallKnownIssue, a_lost_frame_is_resent_in_time) {
  Scenario scenario = create_scenario();
  scenario.link.loss_percent = 0.2;
  const std::uint64_t expected_count = play_scenario(scenario, std::nullopt).missed_refresh_count;
  const StallResult stalled = play_scenario(scenario, HostSlowdown{{}, {}, start_s, end_s, 60, 10, 40});
  EXPECT_KNOWN_FAILURE(EXPECT_LE(stalled.missed_refresh_count, expected_count));
}

}  // namespace
}  // namespace twinrender
