#include <gtest/gtest.h>

#include "support/known_issue.h"
#include "support/selection_scenarios.h"
#include "support/selection_trial.h"

namespace twinrender {
namespace {

SelectionFigures play_scenario(const Scenario& scenario, std::string_view id_prefix = "",
                               SelectionPolicy policy = ClientTuning{}.selection_policy) {
  return SelectionTrial(scenario, policy).play_players(id_prefix);
}

TEST(SelectionGuardsTest, reference_noise_meets_the_guards_for_every_movement_and_site_spacing) {
  for (const MovementFamily& family : movement_families) {
    for (const double spacing_m : {30, 200, 2000}) {
      SCOPED_TRACE(fmt::format("{}, spacing_m={}", family.name, spacing_m));
      const SelectionFigures figures = play_scenario(make_movement_scenario(family, spacing_m, 5, 300, 7));
      EXPECT_GT(figures.handover_count, 0);
      EXPECT_EQ(figures.return_count, 0);
      EXPECT_LE(figures.get_overdue_percent(), 5);
    }
  }
}

TEST(SelectionGuardsTest, heavy_noise_damps_stayers_without_delaying_leavers) {
  for (const auto& [radius_m, speed] : {std::pair{1.0, 1.0}, {20, 1.4}, {40, 1.4}, {30, 3}}) {
    SCOPED_TRACE(fmt::format("radius_m={}, speed={}", radius_m, speed));
    Scenario scenario = make_boundary_scenario(radius_m, speed, 25, 300, 7);
    scenario.link.position_outlier_percent = 0.5;
    const SelectionFigures stayers = play_scenario(scenario, "stay");
    EXPECT_EQ(stayers.repeating_player_count, 0);
    EXPECT_LE(10 * stayers.handover_count, play_scenario(scenario, "stay", SelectionPolicy::undamped).handover_count);
    const SelectionFigures leavers = play_scenario(scenario, "leave");
    EXPECT_LE(leavers.overdue_count, 0.05 * leavers.player_count);
  }
}

// See docs/known-issues.md.
TEST(KnownIssue, handovers_of_vehicles_are_not_overdue_with_25_m_of_position_noise) {
  for (const auto& [family, spacing_m] : {std::pair(movement_families[1], 30), {movement_families[3], 200}}) {
    SCOPED_TRACE(fmt::format("{}, spacing_m={}", family.name, spacing_m));
    const SelectionFigures figures = play_scenario(make_movement_scenario(family, spacing_m, 25, 300, 7));
    ASSERT_GT(figures.handover_count, 0);
    EXPECT_KNOWN_FAILURE(EXPECT_LE(figures.get_overdue_percent(), 5));
  }
}

TEST(SelectionGuardsTest, prediction_keeps_riders_closer_than_hysteresis) {
  const Scenario scenario = make_movement_scenario(movement_families[1], 100, 5, 100, 7);
  EXPECT_LT(play_scenario(scenario).get_mean_distance_m(),
            play_scenario(scenario, "", SelectionPolicy::hysteresis).get_mean_distance_m());
}

TEST(SelectionGuardsTest, trial_detects_returns_repeats_and_overdue_handovers) {
  const SelectionFigures undamped =
      play_scenario(make_boundary_scenario(1, 1, 25, 20, 7), "stay", SelectionPolicy::undamped);
  EXPECT_GT(undamped.get_return_percent(), 90);
  EXPECT_EQ(undamped.repeating_player_count, 20);
  EXPECT_GT(play_scenario(make_movement_scenario(movement_families[1], 100, 300, 20, 7)).get_overdue_percent(), 5);
}

}  // namespace
}  // namespace twinrender
