#pragma once

#include "protocol/move_payload.h"
#include "scenario/scenario.h"

namespace twinrender {

/// Returns the game's move to position, with the player's velocity over the last move_interval.
inline Bytes encode_move(const Game& game, const ScenarioPlayer& player, double time_s, PlanePosition position) {
  const double interval_s = to_seconds(move_interval);
  const PlanePosition offset = player.get_position(time_s) - player.get_position(time_s - interval_s);
  return encode_move(game, position, offset * (1 / interval_s));
}

}  // namespace twinrender
