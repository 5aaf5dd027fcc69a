#pragma once

#include <optional>

#include "protocol/time.h"

namespace twinrender {

/// Estimates the downlink's capacity before any queue has formed: an edge sends a frame's shards back to back, and the
/// bottleneck spaces them by their transmission time. Jitter adds to the signed spacing as often as it subtracts.
class DispersionEstimator {
 public:
  void add_sample(TimePoint now, double ns_per_byte);
  /// Returns a lower confidence bound, so that jitter alone does not look like a bottleneck. Without enough recent
  /// samples it returns nothing.
  [[nodiscard]] std::optional<double> get_ns_per_byte(TimePoint now) const;

 private:
  [[nodiscard]] double get_retained_share(TimePoint now) const;

  TimePoint sample_time_ = distant_past;
  /// Exponentially decayed totals.
  double weight_ = 0;
  double sum_ = 0;
  double square_sum_ = 0;
};

}  // namespace twinrender
