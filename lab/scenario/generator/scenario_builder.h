#pragma once

#include "scenario/generator/movement.h"

namespace twinrender {

/// Requires a player count.
[[nodiscard]] std::size_t get_site_count(const GeneratorOptions& options);

/// The part of a scenario that all presets share: settings, sites, identifiers, joins and capacities.
class ScenarioBuilder {
 public:
  static constexpr double warmup_s = 5;

  /// options has a player_count and a duration_s.
  explicit ScenarioBuilder(const GeneratorOptions& options, std::size_t venue_site_count = 0);

  [[nodiscard]] const District& get_district() const { return district_; }
  [[nodiscard]] double get_duration_s() const { return scenario_.duration_s; }
  /// Its sites have the indexes of the district's.
  [[nodiscard]] const Scenario& get_scenario() const { return scenario_; }
  RandomStream& get_random() { return random_; }

  /// Returns a time early in the warm-up.
  double draw_join_time_s() { return random_.draw_uniform(0, warmup_s / 2); }
  /// Returns a tap rate such that 5% of the players make 40% of the taps.
  double draw_taps_per_s();

  /// Adds a player who follows track from join_s to leave_s. The reference is valid until the next call.
  ScenarioPlayer& add_player(std::string_view id_prefix, const Track& track, double join_s, double leave_s,
                             double taps_per_s);
  /// Adds a player with an ordinary join time and tap rate.
  ScenarioPlayer& add_player(std::string_view id_prefix, const Track& track, double leave_s);

  /// Gives each site room for its peak, its twins and a share of a failed neighbor's players, and returns the result.
  [[nodiscard]] Scenario finish_scenario();

 private:
  RandomStream random_;
  District district_;
  Scenario scenario_;
  std::size_t waypoint_count_ = 0;
};

}  // namespace twinrender
