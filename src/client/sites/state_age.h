#pragma once

#include "protocol/identifiers.h"

namespace twinrender {

/// Longer than a leader failover, and short enough to recover before the source's prediction ends.
inline constexpr TickCount state_age_tick_count_max = 19;

[[nodiscard]] constexpr bool is_state_stale(Tick state_tick, Tick current_tick) {
  return state_tick + state_age_tick_count_max < current_tick;
}

}  // namespace twinrender
