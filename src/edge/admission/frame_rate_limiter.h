#pragma once

#include <optional>

#include "protocol/time.h"

namespace twinrender {

/// instance_count instances render at frame_rate, and all others at the full rate.
struct FrameRateLimit {
  std::size_t instance_count = 0;
  std::uint8_t frame_rate = ticks_per_second;
};

struct SiteDemand {
  std::size_t instance_count = 0;
  /// The part of instance_count whose handover to another server has started.
  std::size_t leaving_count = 0;
  double capacity = 0;
  bool is_failing = false;  ///< See HealthMonitor::is_failing().
};

/// Lowers the frame rate of the fewest instances, while a site has more than it can serve. See journal/admission.md.
class FrameRateLimiter {
 public:
  /// Call it once per LoadSample. Limiting starts only if frames are still late after shedding has failed.
  [[nodiscard]] FrameRateLimit compute_limit(Duration interval, const SiteDemand& site);

 private:
  /// How long the site has been above its capacity with hardly any instance leaving.
  Duration blocked_time_{};
  /// The moving average of the capacity. It is absent unless an instance has recently been limited.
  std::optional<double> mean_capacity_;
  /// Follows mean_capacity_ with a hysteresis, so that a session's frame rate rarely changes.
  double applied_capacity_ = 0;
  Duration surplus_time_{};
  Duration unlimited_time_{};
  int tick_step_ = 0;
};

}  // namespace twinrender
