#pragma once

#include <algorithm>
#include <limits>

#include "protocol/site.h"
#include "protocol/time.h"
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

}  // namespace twinrender
