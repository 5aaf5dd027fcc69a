#include "loadgen/tap_process.h"

namespace twinrender {

// The process is memoryless, so the next tap is the earliest of one fresh draw per interval.
double draw_next_tap_s(std::span<const TapInterval> intervals, double time_s, SeededRandom& random) {
  double next_tap_s = std::numeric_limits<double>::infinity();
  for (const TapInterval& interval : intervals) {
    if (interval.taps_per_s > 0 && interval.end_s > time_s && interval.start_s < next_tap_s) {
      const double tap_s = std::max(time_s, interval.start_s) + random.draw_exponential(1 / interval.taps_per_s);
      if (tap_s < interval.end_s) {
        next_tap_s = std::min(next_tap_s, tap_s);
      }
    }
  }
  return next_tap_s;
}

}  // namespace twinrender
