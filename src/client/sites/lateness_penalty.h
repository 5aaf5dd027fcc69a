#pragma once

#include <algorithm>

#include "protocol/handshake_messages.h"

namespace twinrender {

/// Equally loaded hosts rarely differ in their lateness by this ratio.
inline constexpr int lateness_ratio_min = 3;

/// True if a server with stall_sum is starved beside a sibling with sibling_stall_sum. It then takes no arrivals, and
/// its players move to that sibling. No single pause, and no stalls that both share, have that effect.
[[nodiscard]] constexpr bool is_starved(Duration stall_sum, Duration sibling_stall_sum = {}) {
  return stall_sum > lateness_ratio_min * (sibling_stall_sum + site_lateness_tolerance_ms * 1ms);
}

/// Returns how much farther away a server counts for its SiteStatus::lateness_ms, beside an alternative that has
/// other_lateness_ms. It is 0 unless the server is several times as late, so a lateness that all share has no effect.
[[nodiscard]] constexpr double get_lateness_penalty_m(int lateness_ms, int other_lateness_ms = 0) {
  // This distance adds 5 ms of round trip.
  constexpr double penalty_max_m = 800;
  const int excess_ms = lateness_ms - lateness_ratio_min * other_lateness_ms - site_lateness_tolerance_ms;
  return penalty_max_m * std::max(excess_ms, 0) / (lateness_max_ms - site_lateness_tolerance_ms);
}

}  // namespace twinrender
