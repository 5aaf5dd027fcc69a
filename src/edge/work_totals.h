#pragma once

#include "protocol/time.h"

namespace twinrender {

/// The work of all workers since their start, or during an interval.
struct WorkTotals {
  Duration busy_time{};
  std::uint64_t frame_count = 0;
  /// Frames, plus the ticks that instances ran without rendering, as in their warm-up.
  std::uint64_t tick_count = 0;
};

}  // namespace twinrender
