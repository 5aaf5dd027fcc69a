#pragma once

#include <algorithm>
#include <vector>

#include "client/api/client_settings.h"

namespace twinrender {

/// Estimates the time from the submission of a frame to its picture. It is a median, since a decoder that holds a
/// picture until a later frame arrives makes every gap of the link a sample. See journal/asynchronous-decoders.md.
class DecodeLatencyMeter {
 public:
  void add_sample(Duration latency) {
    if (samples_.size() == sample_count_max) {
      samples_.erase(samples_.begin());
    }
    samples_.push_back(std::min(latency, latency_budget_max));
    std::array<Duration, sample_count_max> buffer{};
    const std::span sorted = std::span(buffer).first(samples_.size());
    std::ranges::partial_sort_copy(samples_, sorted);
    latency_ = sorted[sorted.size() / 2];
  }

  /// Returns 0 before the first sample.
  [[nodiscard]] Duration get_latency() const { return latency_; }

 private:
  static constexpr std::size_t sample_count_max = 31;

  std::vector<Duration> samples_;  ///< The oldest first.
  Duration latency_{};
};

}  // namespace twinrender
