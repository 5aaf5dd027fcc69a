#pragma once

#include "twinrender/game.h"

namespace twinrender {

inline constexpr std::uint32_t tiny_rules_version_max = 3;

/// Returns a game with 16x8 frames that costs almost nothing, for runs over many seeds. It still has what a handover
/// depends on: players that affect each other, entities with timers, and a renderer with temporal state.
[[nodiscard]] const Game& get_tiny_game(std::uint32_t rules_version = 1);

}  // namespace twinrender
