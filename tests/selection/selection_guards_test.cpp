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

Scenario add_correlation(Scenario scenario, double position_correlation_s) {
  scenario.link.position_correlation_s = position_correlation_s;
  return scenario;
}

TEST(SelectionGuardsTest, players_who_stay_hand_over_at_most_once_in_30_s_with_15_m_of_correlated_error) {
  const MovementFamily standing{.leg_min_s = 200, .leg_max_s = 200, .stop_probability = 1};
  for (const double correlation_s : {5, 15, 60}) {
    SCOPED_TRACE(fmt::format("correlation_s={}", correlation_s));
    for (const auto& [scenario, id_prefix] : {std::pair(make_boundary_scenario(0.1, 0, 15, 300, 7), "stay"),
                                              {make_boundary_scenario(20, 1.4, 15, 300, 7), "stay"},
                                              {make_movement_scenario(standing, 30, 15, 300, 7), ""}}) {
      const SelectionFigures figures = play_scenario(add_correlation(scenario, correlation_s), id_prefix);
      EXPECT_GT(figures.handover_count, 0);
      EXPECT_EQ(figures.repeating_player_count, 0);
    }
  }
}

TEST(SelectionGuardsTest, riders_are_not_overdue_with_15_m_of_correlated_error) {
  for (const MovementFamily& family : std::span(movement_families).subspan(1)) {
    for (const double spacing_m : {30, 200, 2000}) {
      SCOPED_TRACE(fmt::format("{}, spacing_m={}", family.name, spacing_m));
      const Scenario scenario = add_correlation(make_movement_scenario(family, spacing_m, 15, 300, 7), 5);
      EXPECT_LE(play_scenario(scenario).get_overdue_percent(), 5);
    }
  }
}

/// Returns a street with sites 60 m apart, and players who follow it at speed.
Scenario make_street_scenario(double speed, double noise_m) {
  Scenario scenario = make_empty_scenario(noise_m, 7);
  for (int index = 0; index < 14; ++index) {
    add_site(scenario, {60.0 * index, 0});
  }
  for (int east_m = 0; east_m < 60; ++east_m) {
    scenario.players.push_back(
        {.waypoints = {{0, {1.0 * east_m, 0}}, {scenario.duration_s, {east_m + speed * scenario.duration_s, 0}}}});
  }
  return scenario;
}

TEST(SelectionGuardsTest, runners_and_cyclists_among_sites_60_m_apart_are_not_overdue_with_a_precise_receiver) {
  for (const double speed : {3.0, 4.0, 4.4, 5.0, 6.0}) {
    for (const double noise_m : {3, 5}) {
      SCOPED_TRACE(fmt::format("speed={}, noise_m={}", speed, noise_m));
      EXPECT_LE(play_scenario(make_street_scenario(speed, noise_m)).get_overdue_percent(), 5);
    }
  }
}

TEST(SelectionGuardsTest, runners_among_sites_60_m_apart_are_not_overdue_with_5_m_of_correlated_error) {
  for (const double speed : {3.0, 3.5, 4.4, 6.0}) {
    const Scenario scenario = add_correlation(make_street_scenario(speed, 5), 5);
    EXPECT_LE(play_scenario(scenario).get_overdue_percent(), 5) << "speed=" << speed;
  }
}

// See docs/known-issues.md.
TEST(KnownIssue, riders_who_stop_on_a_boundary_hand_over_at_most_once_in_30_s_with_15_m_of_correlated_error) {
  Scenario scenario = add_correlation(make_empty_scenario(15, 7), 5);
  add_site(scenario, {});
  add_site(scenario, {300, 0});
  // The ride passes no other cell, so both handovers of a repeat follow the arrival at the boundary.
  scenario.players.assign(300, {.waypoints = {{0, {0, 0}}, {15, {150, 0}}, {scenario.duration_s, {150, 0}}}});
  EXPECT_KNOWN_FAILURE(EXPECT_EQ(play_scenario(scenario).repeating_player_count, 0));
}

TEST(KnownIssue, walkers_are_not_overdue_with_15_m_of_correlated_error) {
  const Scenario scenario = add_correlation(make_movement_scenario(movement_families[0], 200, 15, 1000, 7), 5);
  EXPECT_KNOWN_FAILURE(EXPECT_LE(play_scenario(scenario).get_overdue_percent(), 5));
}

TEST(KnownIssue, standing_players_hand_over_at_most_once_in_30_s_with_25_m_of_correlated_error) {
  const Scenario scenario = add_correlation(make_boundary_scenario(0.1, 0, 25, 300, 7), 5);
  EXPECT_KNOWN_FAILURE(EXPECT_EQ(play_scenario(scenario, "stay").repeating_player_count, 0));
}

TEST(KnownIssue, handovers_of_vehicles_are_not_overdue_with_25_m_of_position_noise) {
  const SelectionFigures figures = play_scenario(make_movement_scenario(movement_families[1], 30, 25, 300, 7));
  ASSERT_GT(figures.handover_count, 0);
  EXPECT_KNOWN_FAILURE(EXPECT_LE(figures.get_overdue_percent(), 5));
}

TEST(SelectionGuardsTest, shuttles_among_sites_200_m_apart_are_not_overdue_with_25_m_of_position_noise) {
  const SelectionFigures figures = play_scenario(make_movement_scenario(movement_families[3], 200, 25, 300, 7));
  ASSERT_GT(figures.handover_count, 0);
  EXPECT_LE(figures.get_overdue_percent(), 5);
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
