#pragma once

#include "protocol/seeded_random.h"
#include "scenario/scenario.h"

namespace twinrender {

/// Every random fault and link event has ended by this scenario time.
inline constexpr Duration fault_end_time = 13s;

/// Returns 3 or 4 sites on a ring and 6 to 10 players who ride around it, so that each changes site every few seconds.
/// Some players join and leave before fault_end_time, and the others stay for duration_s. At least two sites have room
/// for all players and their twins.
[[nodiscard]] Scenario generate_random_scenario(std::size_t voter_count, SeededRandom& random);

[[nodiscard]] inline bool has_room_for_all(const Scenario& scenario, std::size_t site_index) {
  return scenario.sites[site_index].max_sessions > 2 * scenario.players.size();
}

}  // namespace twinrender
