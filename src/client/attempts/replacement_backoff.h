#pragma once

#include <algorithm>

#include "protocol/time.h"

namespace twinrender {

/// Spaces replacements after a failure that may recur on every edge: a renderer that throws for the same scene, or a
/// feed that cannot carry the same view.
class ReplacementBackoff {
 public:
  void record_failure(TimePoint now) {
    delay_ = now < end_time_ + reset_interval ? std::clamp(2 * delay_, delay_min, delay_max) : Duration{};
    end_time_ = now + delay_;
  }

  [[nodiscard]] bool has_ended(TimePoint now) const { return now >= end_time_; }

 private:
  static constexpr Duration delay_min = 100ms;
  /// Frames return within 2 s of the end of the cause.
  static constexpr Duration delay_max = 1500ms;
  static constexpr Duration reset_interval = 10s;

  Duration delay_{};
  TimePoint end_time_ = distant_past;
};

}  // namespace twinrender
