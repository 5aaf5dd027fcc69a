#pragma once

#include <array>

#include "protocol/time.h"

namespace twinrender {

/// A shorter excess delay may be jitter, an edge's poll interval, or the resolution of the send times.
inline constexpr Duration queue_time_min = 5ms;

/// Separates one direction's delay into the path's and an excess. A queue fills or drains, so a constant delay belongs
/// to the path, which thereby follows a longer route and clock drift.
class OneWayDelay {
 public:
  /// Every delay may include one constant, such as the offset between two clocks.
  OneWayDelay(TimePoint send_time, Duration path_delay);

  /// Returns true if the sample starts a window, and the least delay has risen in each of the previous ones, to over a
  /// tick. A queue raises it again and again, whereas a longer path or a stall raises it once, and jitter hardly at
  /// all.
  bool add_sample(TimePoint send_time, Duration delay);
  [[nodiscard]] Duration get_path_delay() const { return path_delay_; }

 private:
  Duration path_delay_;
  /// The least delays of the datagrams that were sent in each window, from the current one backwards.
  std::array<Duration, 4> window_delays_{};
  TimePoint window_start_time_;
};

}  // namespace twinrender
