#pragma once

#include "protocol/time.h"
#include "scenario/scenario.h"
#include "twinrender/game.h"

namespace twinrender {

inline constexpr Duration move_interval = 500ms;

template <typename Integer>
Integer to_centimeters(double meters) {
  using Limits = std::numeric_limits<Integer>;
  return static_cast<Integer>(std::clamp<double>(std::round(meters * 100), Limits::min(), Limits::max()));
}

/// velocity is in meters per second.
inline Bytes encode_move(const Game& game, PlanePosition position, PlanePosition velocity) {
  return game.encode_move(
      {to_centimeters<std::int32_t>(position.east_m), to_centimeters<std::int32_t>(position.north_m)},
      {to_centimeters<std::int16_t>(velocity.east_m), to_centimeters<std::int16_t>(velocity.north_m)});
}

/// Returns the game's move to position, with the player's velocity over the last move_interval.
inline Bytes encode_move(const Game& game, const ScenarioPlayer& player, double time_s, PlanePosition position) {
  const double interval_s = to_seconds(move_interval);
  const PlanePosition offset = player.get_position(time_s) - player.get_position(time_s - interval_s);
  return encode_move(game, position, offset * (1 / interval_s));
}

}  // namespace twinrender
