#pragma once

#include "loadgen/scenario_time.h"
#include "scenario/scenario.h"
#include "twinrender/game.h"

namespace twinrender {

inline constexpr Duration move_interval = 500ms;

template <typename Integer>
Integer to_centimeters(double meters) {
  using Limits = std::numeric_limits<Integer>;
  return static_cast<Integer>(std::clamp<double>(std::round(meters * 100), Limits::min(), Limits::max()));
}

/// Returns the game's move to position, with the player's velocity over the last move_interval.
inline Bytes encode_move(const Game& game, const ScenarioPlayer& player, double time_s, PlanePosition position) {
  const double interval_s = to_seconds(move_interval);
  const PlanePosition offset = player.get_position(time_s) - player.get_position(time_s - interval_s);
  return game.encode_move(
      {to_centimeters<std::int32_t>(position.east_m), to_centimeters<std::int32_t>(position.north_m)},
      {to_centimeters<std::int16_t>(offset.east_m / interval_s),
       to_centimeters<std::int16_t>(offset.north_m / interval_s)});
}

}  // namespace twinrender
