// An incarnation id starts with the tick of its first attach request, which orders the handles of one session.
#pragma once

#include "protocol/incarnation.h"
#include "protocol/tick_clock.h"

namespace twinrender {

/// The number of ids per tick.
inline constexpr std::uint64_t incarnation_id_stride = std::numeric_limits<std::uint64_t>::max() / (tick_max + 2);

/// Never returns 0.
[[nodiscard]] constexpr IncarnationId create_incarnation_id(Tick request_tick, std::uint64_t random_value) {
  return request_tick.get_value() * incarnation_id_stride + 1 + random_value % (incarnation_id_stride - 1);
}

[[nodiscard]] constexpr Tick get_request_tick(IncarnationId id) {
  return Tick{id.get_value() / incarnation_id_stride};
}

/// An id from after current_tick belongs to a restored history or to an earlier release, and is no successor.
[[nodiscard]] constexpr bool is_successor(IncarnationId other_id, IncarnationId own_id, Tick current_tick) {
  return get_request_tick(other_id) > get_request_tick(own_id) && get_request_tick(other_id) <= current_tick;
}

}  // namespace twinrender
