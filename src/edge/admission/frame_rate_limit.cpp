#include "edge/admission/frame_rate_limit.h"

#include <algorithm>
#include <array>
#include <cmath>

namespace twinrender {
namespace {

/// The divisors of ticks_per_second, whose frames are evenly spaced.
constexpr std::array<std::uint8_t, 8> frame_rates{30, 20, 15, 12, 10, 6, 5, lowest_frame_rate};

/// Shares frames_per_s among instance_count instances, at two adjacent frame_rates.
FrameRateLimit distribute_frames(double frames_per_s, std::size_t instance_count) {
  const auto count = static_cast<double>(instance_count);
  std::size_t index = 0;
  while (index + 2 < frame_rates.size() && count * frame_rates[index + 1] >= frames_per_s) {
    ++index;
  }
  const double lower_rate_count =
      std::ceil((count * frame_rates[index] - frames_per_s) / (frame_rates[index] - frame_rates[index + 1]));
  return {instance_count, frame_rates[index], static_cast<std::size_t>(std::clamp(lower_rate_count, 0.0, count)),
          frame_rates[index + 1]};
}

}  // namespace

FrameRateLimit compute_frame_rate_limit(std::size_t instance_count, double capacity, double peak_capacity,
                                        bool is_overadmitted) {
  const auto demand = static_cast<double>(instance_count);
  if (capacity >= demand) {
    return {};
  }
  const double unlimited_count_max =
      (capacity * ticks_per_second - demand * frame_rates.back()) / (ticks_per_second - frame_rates.back());
  const double unlimited_count_min =
      is_overadmitted ? std::max(unlimited_count_max, 0.0)
                      : std::min(protected_session_ratio * demand, (1 - protected_session_ratio) * peak_capacity);
  const double unlimited_count = std::floor(std::max(2 * capacity - demand, unlimited_count_min));
  return distribute_frames((capacity - unlimited_count) * ticks_per_second,
                           instance_count - static_cast<std::size_t>(unlimited_count));
}

}  // namespace twinrender
