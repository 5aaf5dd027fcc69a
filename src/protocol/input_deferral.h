// Backpressure from an overloaded logic tier to the edges. docs/feed.md describes it.
#pragma once

#include "protocol/identifiers.h"
#include "protocol/seeded_random.h"

namespace twinrender {

/// The share of the sessions whose inputs the edges hold back during one tick, in units of 1 / deferred_share_scale.
using DeferredShare = std::uint16_t;
inline constexpr double deferred_share_scale = 65'536;

/// Each tick draws anew, so all sessions wait equally long on average, whichever edge serves them.
[[nodiscard]] inline bool is_session_deferred(SessionId session_id, Tick tick, DeferredShare share) {
  return share != 0 && static_cast<DeferredShare>(SeededRandom(session_id, tick)()) < share;
}

}  // namespace twinrender
