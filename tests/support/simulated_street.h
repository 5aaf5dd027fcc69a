// Small scenarios and matchers for scripted tests on a SimulatedCluster.
#pragma once

#include <gtest/gtest.h>

#include "history/report_format.h"
#include "simulator/simulated_cluster.h"
#include "simulator/tiny_game.h"

namespace twinrender {

inline constexpr double street_site_spacing_m = 300;

/// Returns sites s1, s2, ... from west to east, street_site_spacing_m apart, with a link that loses nothing.
inline Scenario create_street(std::size_t site_count, double duration_s) {
  Scenario scenario{.name = "street", .seed = 1, .duration_s = duration_s};
  scenario.link.loss_percent = 0;
  const Projection projection({-37.8, 145});
  for (std::size_t index = 0; index < site_count; ++index) {
    scenario.sites.push_back({.id = fmt::format("s{}", index + 1),
                              .position = projection.unproject({street_site_spacing_m * static_cast<double>(index), 0}),
                              .max_sessions = 1000,
                              .backhaul_ms = 2});
  }
  return scenario;
}

/// Adds player p1, p2, ..., who moves at a constant speed for the whole scenario and taps 4 times a second.
inline ScenarioPlayer& add_player(Scenario& scenario, double start_east_m, double end_east_m) {
  return scenario.players.emplace_back(
      ScenarioPlayer{.id = fmt::format("p{}", scenario.players.size() + 1),
                     .waypoints = {{0, {start_east_m, 0}}, {scenario.duration_s, {end_east_m, 0}}},
                     .taps = {{0, scenario.duration_s, 4}}});
}

/// Adds player_count players who move from start_east_m to end_east_m.
inline void add_players(Scenario& scenario, std::size_t player_count, double start_east_m, double end_east_m) {
  for (std::size_t index = 0; index < player_count; ++index) {
    add_player(scenario, start_east_m, end_east_m);
  }
}

/// Returns 14 s in which p1 rides from s1 to s2. The site s3 is further east.
inline Scenario create_handover_scenario() {
  Scenario scenario = create_street(3, 14);
  add_player(scenario, 80, 290);
  return scenario;
}

inline testing::AssertionResult have_promises_held(const Evaluation& evaluation) {
  return evaluation.violations.is_empty() ? testing::AssertionSuccess()
                                          : testing::AssertionFailure() << format_verdict_text(evaluation.violations);
}

}  // namespace twinrender
