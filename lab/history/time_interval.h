#pragma once

#include "history/definitions.h"
#include "history/summary.h"

namespace twinrender {

struct TimeInterval {
  double start_us = 0;
  double end_us = 0;

  [[nodiscard]] bool overlaps(const TimeInterval& other) const {
    return start_us < other.end_us && other.start_us < end_us;
  }
  [[nodiscard]] double get_length_us() const { return end_us - start_us; }
};

inline TimeInterval to_time_interval(const SummaryInterval& interval) {
  return {static_cast<double>(interval.start_us), static_cast<double>(interval.end_us)};
}

/// From 0.5 s before the request until 1 s after the switch, or until the cancellation.
inline TimeInterval get_freeze_window(const AttemptEntry& attempt) {
  return to_time_interval({attempt.start_us - second_us / 2,
                           attempt.end_us + (attempt.outcome == AttemptOutcome::completed ? second_us : 0)});
}

}  // namespace twinrender
