#pragma once

#include <algorithm>
#include <chrono>
#include <cmath>

#include "protocol/identifiers.h"

namespace twinrender {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;
/// A reading of one node's monotonic clock, real or simulated. Readings of different nodes are not comparable.
using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;
inline constexpr TimePoint never = TimePoint::max();
/// Precedes every clock reading, and can be subtracted from one without overflow.
inline constexpr TimePoint distant_past{Duration::min() / 4};

constexpr double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

/// Saturates at about 30 years, so that the result can be added to a clock reading.
inline Duration from_seconds(double seconds) {
  return Duration(std::llrint(std::clamp(seconds, -1e9, 1e9) * 1e9));
}

/// Returns the first time after now on the grid through time. Requires time <= now.
constexpr TimePoint advance_on_grid(TimePoint time, Duration interval, TimePoint now) {
  return time + ((now - time) / interval + 1) * interval;
}

/// Returns the length of tick_count ticks, rounded up to whole nanoseconds.
constexpr Duration get_tick_duration(std::int64_t tick_count) {
  return std::chrono::ceil<Duration>(std::chrono::duration<std::int64_t, std::ratio<1, ticks_per_second>>(tick_count));
}

/// Returns the number of whole ticks in duration, rounded down.
constexpr std::int64_t count_ticks(Duration duration) {
  return std::chrono::floor<std::chrono::duration<std::int64_t, std::ratio<1, ticks_per_second>>>(duration).count();
}

inline constexpr Duration tick_period = get_tick_duration(1);

/// The client's margins assume that an edge reads its socket this often.
inline constexpr Duration default_edge_poll_interval = 4ms;
/// An edge must poll at least twice per tick.
inline constexpr std::int64_t edge_poll_interval_max_ms = 8;

/// A frame's tick exceeds its state tick by at most this.
inline constexpr TickCount prediction_tick_count_max = 30;

}  // namespace twinrender
