// Arithmetic on scenario time, which a scenario file gives in seconds.
#pragma once

#include <algorithm>
#include <cmath>

#include "protocol/time.h"

namespace twinrender {

constexpr double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

/// Saturates at about 30 years, so that the result can be added to a clock reading.
inline Duration from_seconds(double seconds) {
  return Duration(std::llrint(std::clamp(seconds, -1e9, 1e9) * 1e9));
}

/// Returns the first time after now on the grid through time. Requires time <= now.
constexpr TimePoint advance_on_grid(TimePoint time, Duration interval, TimePoint now) {
  return time + ((now - time) / interval + 1) * interval;
}

}  // namespace twinrender
