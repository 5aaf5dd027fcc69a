// The units and limits that the checks share. docs/definitions.md explains them.
#pragma once

#include <fmt/core.h>

#include <algorithm>
#include <charconv>
#include <cmath>

#include "scenario/scenario.h"

namespace twinrender {

inline constexpr std::int64_t second_us = 1'000'000;
inline constexpr double refresh_interval_us = static_cast<double>(second_us) / ticks_per_second;
/// A simulated device asks for its frame this long before the refresh, as a real application does.
inline constexpr Duration device_latch_time = 2ms;
/// Allows for datagrams that were under way when something ended.
inline constexpr double in_flight_us = 100'000;

/// Returns the nearest whole number of refresh intervals.
inline std::int64_t count_refreshes(double duration_us) {
  return std::llrint(duration_us / refresh_interval_us);
}

inline double get_join_us(const ScenarioPlayer& player) {
  return player.waypoints.front().time_s * second_us;
}

inline double get_leave_us(const Scenario& scenario, const ScenarioPlayer& player) {
  return std::min(player.waypoints.back().time_s, scenario.duration_s) * second_us;
}

/// Returns the length of a per-second timeline.
inline std::size_t count_seconds(const Scenario& scenario) {
  return static_cast<std::size_t>(std::max(1.0, std::ceil(scenario.duration_s)));
}

/// Returns the entry of a per-second timeline for time_us, clamped to the timeline.
auto& get_timeline_entry(auto& timeline, std::int64_t time_us) {
  return timeline[std::clamp<std::int64_t>(time_us / second_us, 0, std::ssize(timeline) - 1)];
}

/// Rounds as decimal formatting does, without the error of scaling by a power of ten.
inline double round_decimal(double value, int digit_count) {
  const std::string text = fmt::format("{:.{}f}", value, digit_count);
  std::from_chars(text.data(), text.data() + text.size(), value);
  return value;
}

}  // namespace twinrender
