#include "overload_support.h"
#include "scenario/generator/generator.h"

namespace twinrender {
namespace {

struct StayerCounts {
  std::ptrdiff_t handover_count = 0;
  std::ptrdiff_t peak_count = 0;  ///< Of one player in 30 s.
};

/// Plays the boundary preset, checks what every policy must keep, and counts the handovers of those who stay.
std::pair<StayerCounts, Evaluation> play_boundary(SelectionPolicy policy, bool has_independent_error) {
  Scenario scenario = generate_scenario({.preset = Preset::boundary, .player_count = 40, .duration_s = 60});
  if (has_independent_error) {
    scenario.link.position_noise_m = 25;
    scenario.link.position_correlation_s = 0;
  }
  scenario.client.selection_policy = policy;
  SimulatedCluster cluster(scenario, get_tiny_game(), {.state_check_interval = ticks_per_second});
  cluster.run_to_end();
  Evaluation evaluation = cluster.evaluate_run();
  EXPECT_TRUE(have_promises_held(evaluation));
  EXPECT_EQ(count_attempts(cluster, "state_mismatch"), 0);
  StayerCounts counts;
  for (const ScenarioPlayer& player : scenario.players) {
    if (player.id.starts_with("stay")) {
      counts.handover_count += std::ssize(cluster.get_attempts(player.id));
      counts.peak_count = std::max(counts.peak_count, get_peak_attempt_count(cluster.get_attempts(player.id)));
    }
  }
  return {counts, std::move(evaluation)};
}

void expect_damping(bool has_independent_error) {
  const auto [undamped_counts, undamped_evaluation] = play_boundary(SelectionPolicy::undamped, has_independent_error);
  EXPECT_GT(undamped_evaluation.get_figure("return_percent"), 50);
  for (const SelectionPolicy policy : {SelectionPolicy::predictive, SelectionPolicy::hysteresis}) {
    const auto [counts, evaluation] = play_boundary(policy, has_independent_error);
    EXPECT_LE(counts.peak_count, 1);
    // A correlated error crosses the boundary less often, so the undamped policy has fewer handovers too.
    EXPECT_LE((has_independent_error ? 10 : 4) * counts.handover_count, undamped_counts.handover_count);
    EXPECT_LE(evaluation.get_figure("overdue_percent").value(), 5);
    EXPECT_EQ(evaluation.get_figure("return_percent"), 0);
  }
}

TEST(Boundary, damping_ends_the_ping_pong) {
  expect_damping(true);
}

TEST(Boundary, damping_ends_the_ping_pong_with_the_correlated_error_of_the_preset) {
  expect_damping(false);
}

TEST(Boundary, position_outliers_move_nobody) {
  Scenario scenario = create_street(3, 30);
  scenario.link.position_outlier_percent = 5;
  add_players(scenario, 10, 300, 300);
  SimulatedCluster cluster(scenario, get_tiny_game());
  // A player whose first position is an outlier joins at the wrong site, and corrects that.
  cluster.advance_time(8s);
  EXPECT_EQ(count_served_players(cluster, "s2"), 10);
  const std::uint64_t handover_count = cluster.get_player_counters().completed_handover_count;
  cluster.run_to_end();
  EXPECT_EQ(cluster.get_player_counters().completed_handover_count, handover_count);
}

}  // namespace
}  // namespace twinrender
