#pragma once

#include <optional>

#include "protocol/time.h"

namespace twinrender {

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

struct SiteDemand {
  std::size_t instance_count = 0;
  double capacity = 0;
  /// The excess stems from arrivals that admission could not refuse, so the fewest of them bear it.
  bool is_overadmitted = false;
  bool is_overload_lasting = false;
  bool is_failing = false;  ///< See HealthMonitor::is_failing().
};

/// Lowers the frame rate of the fewest instances, while a site has more than it can serve. See journal/admission.md.
class FrameRateLimiter {
 public:
  /// Call it once per LoadSample. Limiting starts only if frames are still late in a lasting overload.
  [[nodiscard]] FrameRateLimit compute_limit(Duration interval, const SiteDemand& site);

 private:
  /// The moving average of the capacity. It is absent unless an instance has recently been limited.
  std::optional<double> mean_capacity_;
  /// Follows mean_capacity_ with a hysteresis, so that a session's frame rate rarely changes.
  double applied_capacity_ = 0;
  Duration surplus_time_{};
  Duration unlimited_time_{};
};

}  // namespace twinrender
