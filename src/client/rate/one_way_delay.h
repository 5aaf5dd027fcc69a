#pragma once

#include <array>

#include "protocol/windowed_extremum.h"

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
  /// Returns by how much every delay of the last windows has exceeded the least of the last 10 to 20 s. A full queue
  /// has a constant delay too, so get_path_delay() includes it.
  [[nodiscard]] Duration get_standing_delay() const;

 private:
  Duration path_delay_;
  /// The least delays of the datagrams that were sent in each window, from the current one backwards.
  std::array<Duration, 4> window_delays_{};
  TimePoint window_start_time_;
  WindowedMinimum<Duration> base_delay_{10s};
};

}  // namespace twinrender
