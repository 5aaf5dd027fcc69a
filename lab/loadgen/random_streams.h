#pragma once

#include "protocol/seeded_random.h"
#include "scenario/scenario.h"

namespace twinrender {

/// Each part of a simulated player has its own generator, so that one part's draws do not change another's.
enum class PlayerRandomStream : std::uint8_t { link, head, behavior, client, interruptions };

inline SeededRandom create_player_random(const Scenario& scenario, std::size_t player_index,
                                         PlayerRandomStream stream) {
  return SeededRandom(scenario.seed, player_index << 8U | static_cast<std::size_t>(stream));
}

}  // namespace twinrender
