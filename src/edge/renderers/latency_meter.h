#pragma once

#include <algorithm>
#include <array>

#include "protocol/time.h"

namespace twinrender {

/// The median time from submission to completion of a renderer's latest frames. See StreamStatus::render_latency_ms.
class LatencyMeter {
 public:
  /// A longer latency is the queue of a renderer that omits frames, which earlier requests would not shorten.
  static constexpr Duration latency_max = 50ms;

  explicit LatencyMeter(std::uint8_t expected_ms) { samples_ms_.fill(expected_ms); }

  /// Returns the new median.
  std::uint8_t add_sample(Duration latency) {
    *std::shift_left(samples_ms_.begin(), samples_ms_.end(), 1) = static_cast<std::uint8_t>(
        std::chrono::round<std::chrono::milliseconds>(std::min(latency, latency_max)).count());
    auto sorted = samples_ms_;
    std::ranges::nth_element(sorted, sorted.begin() + sorted.size() / 2);
    return sorted[sorted.size() / 2];
  }

 private:
  std::array<std::uint8_t, 15> samples_ms_{};
};

}  // namespace twinrender
