#pragma once

#include "protocol/time.h"

namespace twinrender {

/// In an overload, this ratio of the sessions keeps the full rate, as far as that leaves the others this ratio of the
/// peak capacity.
inline constexpr double protected_session_ratio = 1.0 / 3;

/// The least rate that a client requests.
inline constexpr std::uint8_t lowest_frame_rate = 4;

/// The newest instance_count instances render at frame_rate, and all others at the full rate.
struct FrameRateLimit {
  /// index counts from the newest instance.
  [[nodiscard]] std::uint8_t get_frame_rate(std::size_t index) const {
    return index < lower_rate_count ? lower_frame_rate : index < instance_count ? frame_rate : ticks_per_second;
  }

  std::size_t instance_count = 0;
  std::uint8_t frame_rate = ticks_per_second;
  std::size_t lower_rate_count = 0;  ///< The part of instance_count that gets lower_frame_rate instead.
  std::uint8_t lower_frame_rate = ticks_per_second;
};

/// Fits instance_count instances into the frames of capacity instances at the full rate. It halves the rate of the
/// fewest, and prefers lower rates to limiting over two thirds. With is_overadmitted, the fewest get the lowest rate.
/// peak_capacity is the recent maximum of capacity, so a dip lowers only the rates that are limited anyway.
[[nodiscard]] FrameRateLimit compute_frame_rate_limit(std::size_t instance_count, double capacity, double peak_capacity,
                                                      bool is_overadmitted);

}  // namespace twinrender
