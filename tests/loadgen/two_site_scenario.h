#pragma once

#include "scenario/scenario.h"

namespace twinrender {

/// Site b is 1 km north of site a, where two players stand from 1 s to 11 s. The link has delay and nothing else.
inline Scenario create_two_site_scenario() {
  const GeoPosition north = Projection({}).unproject({0, 1000});
  const std::vector<Waypoint> waypoints{{1, {}}, {11, {}}};
  return {.seed = 1,
          .duration_s = 100,
          .sites = {{"a", {}}, {"b", north}},
          .players = {{"p0", waypoints}, {"p1", waypoints}},
          .link = {.jitter_ms = 0, .loss_percent = 0, .position_noise_m = 0}};
}

}  // namespace twinrender
