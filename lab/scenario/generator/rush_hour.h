#pragma once

#include "scenario/generator/scenario_builder.h"

namespace twinrender {

struct RushHourOptions {
  std::size_t player_count = 0;
  /// The riders' share of player_count rises until they make this many handovers.
  double handovers_per_s = 0;
  std::optional<double> churn_session_s;  ///< See GeneratorOptions.
  /// Sends some vehicles through the center in the middle half of the run.
  bool has_center_crossings = false;
};

/// Adds riders, who cross boundaries together in trams and trains, and walkers, who crowd a few sites.
void add_rush_hour_traffic(ScenarioBuilder& builder, const RushHourOptions& options);

}  // namespace twinrender
