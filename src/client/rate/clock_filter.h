#pragma once

#include "protocol/tick_clock.h"

namespace twinrender {

/// Selects the readings of the tick clock whose one-way delay is known. Half of a round trip is the one-way delay only
/// while no direction is delayed, and TickClock keeps an overstated delay for seconds.
class ClockFilter {
 public:
  /// Returns the one-way delay of a reading that answered a request after round_trip, or nothing if it is not to be
  /// used.
  std::optional<Duration> get_path_delay(TimePoint now, const TickClockReading& reading, Duration round_trip);
  void reset_round_trip() { least_round_trip_.reset(); }

 private:
  /// A clock drifts by at most a few milliseconds while this outlasts a delay spike.
  WindowedMinimum<Duration> least_round_trip_{15s};
  TimePoint path_change_end_time_ = distant_past;
  std::uint64_t epoch_ = 0;
};

}  // namespace twinrender
