#pragma once

#include <optional>

#include "protocol/time.h"

namespace twinrender {

/// instance_count instances render at frame_rate, and all others at the full rate.
struct FrameRateLimit {
  std::size_t instance_count = 0;
  std::uint8_t frame_rate = ticks_per_second;
};

/// Lowers the frame rate of the fewest instances, while a site has more than it can serve. See journal/admission.md.
class FrameRateLimiter {
 public:
  /// Call it once per LoadSample. Limiting starts only if is_failing, which is HealthMonitor::is_failing().
  [[nodiscard]] FrameRateLimit compute_limit(std::size_t instance_count, double capacity, bool is_failing);

 private:
  /// The moving average of the capacity. It is absent while no instance is limited.
  std::optional<double> mean_capacity_;
  /// Follows mean_capacity_ with a hysteresis, so that a session's frame rate rarely changes.
  double applied_capacity_ = 0;
};

}  // namespace twinrender
