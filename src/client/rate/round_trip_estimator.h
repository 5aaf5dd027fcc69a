#pragma once

#include "protocol/windowed_extremum.h"

namespace twinrender {

/// A larger change of the least round trip is a new path.
inline constexpr Duration path_change_min = 8ms;

/// Estimates the round trip of one stream's path, without its queues.
class RoundTripEstimator {
 public:
  RoundTripEstimator(TimePoint now, Duration round_trip) { least_.add_sample(now, round_trip); }

  /// While is_queued, the estimate only falls.
  void add_sample(TimePoint now, Duration round_trip, bool is_queued);

  [[nodiscard]] Duration get_round_trip() const { return least_.get_value(); }
  /// Returns a value that the path's round trip is unlikely to be below. The least of a few samples includes jitter.
  [[nodiscard]] Duration get_lower_bound() const;

 private:
  WindowedMinimum<Duration> least_{1s};
  WindowedMinimum<Duration> recent_least_{120ms};
  std::int64_t sample_count_ = 1;
};

}  // namespace twinrender
