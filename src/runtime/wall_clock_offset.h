#pragma once

#include "protocol/time.h"

namespace twinrender {

/// Returns the wall clock minus the monotonic clock, to within 1 ms. Slewing changes both alike, so only a step of the
/// wall clock or a stop of the monotonic one changes the result.
[[nodiscard]] inline Duration read_wall_clock_offset() {
  while (true) {
    const TimePoint before = std::chrono::steady_clock::now();
    const Duration wall_time = std::chrono::system_clock::now().time_since_epoch();
    if (std::chrono::steady_clock::now() - before < 1ms) {
      return wall_time - before.time_since_epoch();
    }
  }
}

}  // namespace twinrender
