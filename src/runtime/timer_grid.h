#pragma once

#include "protocol/time.h"

namespace twinrender {

/// Timers whose expiry is a multiple of one granularity share their wake-ups.
[[nodiscard]] inline TimePoint round_up_time(TimePoint time, Duration granularity) {
  return time + (granularity - time.time_since_epoch() % granularity) % granularity;
}

}  // namespace twinrender
