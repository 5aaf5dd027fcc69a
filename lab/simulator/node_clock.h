#pragma once

#include <algorithm>

#include "protocol/time.h"

namespace twinrender {

/// One machine's clocks as functions of virtual time.
class NodeClock {
 public:
  /// The wall clock of a correct machine at virtual time 0.
  static constexpr std::int64_t start_unix_s = 1'800'000'000;

  NodeClock(Duration offset, double drift_ppm) : offset_(offset), drift_(drift_ppm * 1e-6) {}

  [[nodiscard]] TimePoint read(Duration virtual_time) const {
    return TimePoint(offset_ + virtual_time + scale(virtual_time, drift_));
  }

  /// Returns a virtual time, at most a few nanoseconds after the first, at which read() has reached reading.
  [[nodiscard]] Duration get_virtual_time(TimePoint reading) const {
    const Duration elapsed = std::max(reading.time_since_epoch() - offset_, Duration{});
    Duration virtual_time = elapsed - scale(elapsed, drift_ / (1 + drift_));
    while (read(virtual_time) < reading) {
      ++virtual_time;
    }
    return virtual_time;
  }

  [[nodiscard]] std::int64_t read_unix_s(Duration virtual_time) const {
    return start_unix_s + std::chrono::floor<std::chrono::seconds>(virtual_time + wall_clock_error_).count();
  }

  /// Has no effect on the monotonic clock.
  void step_wall_clock(Duration step) { wall_clock_error_ += step; }
  /// Has no effect on the wall clock.
  void step_monotonic_clock(Duration step) { offset_ += step; }
  /// Returns the wall clock minus the monotonic clock, up to a constant and without the drift, which NTP removes.
  [[nodiscard]] Duration get_wall_clock_offset() const { return wall_clock_error_ - offset_; }

 private:
  static Duration scale(Duration duration, double factor) {
    return Duration(static_cast<std::int64_t>(static_cast<double>(duration.count()) * factor));
  }

  Duration offset_;
  double drift_;
  Duration wall_clock_error_{};
};

}  // namespace twinrender
