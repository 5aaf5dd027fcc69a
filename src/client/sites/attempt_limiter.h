#pragma once

#include <array>

#include "protocol/time.h"

namespace twinrender {

/// The period over which a player's handovers are limited.
inline constexpr Duration damping_window = 30s;

/// For one damping_window after a failure, allows a player attempt_count_max attempts per window.
class AttemptLimiter {
 public:
  static constexpr std::size_t attempt_count_max = 3;

  AttemptLimiter() {
    attempt_times_.fill(distant_past);
    failure_times_.fill(distant_past);
  }

  void record_attempt(TimePoint now) { push_time(attempt_times_, now); }
  /// The attempt is recorded separately.
  void record_failure(TimePoint now) { push_time(failure_times_, now); }

  /// With must_leave, only failures count.
  [[nodiscard]] bool is_attempt_allowed(TimePoint now, bool must_leave) const {
    const RecentTimes& counted_times = must_leave ? failure_times_ : attempt_times_;
    return now - failure_times_.back() >= damping_window || now - counted_times.front() >= damping_window;
  }

 private:
  /// Oldest first.
  using RecentTimes = std::array<TimePoint, attempt_count_max>;

  static void push_time(RecentTimes& times, TimePoint now) { *std::shift_left(times.begin(), times.end(), 1) = now; }

  RecentTimes attempt_times_;
  RecentTimes failure_times_;
};

}  // namespace twinrender
