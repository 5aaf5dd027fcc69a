#pragma once

#include <algorithm>
#include <utility>

#include "client/attempts/attempt_reporter.h"
#include "client/sites/site_selector.h"

namespace twinrender {

/// Spaces replacements after a failure that may recur on every edge: a renderer that throws for the same scene, or a
/// feed that cannot carry the same view.
class ReplacementBackoff {
 public:
  void record_failure(TimePoint now) {
    unhealthy_time_ = now;
    end_time_ = now + std::exchange(next_delay_, std::clamp(2 * next_delay_, selection_interval, delay_max));
  }

  /// A source that stays healthy for settling_time resets the delay.
  void record_health(TimePoint now, bool is_source_healthy) {
    unhealthy_time_ = is_source_healthy ? unhealthy_time_ : now;
    if (now - unhealthy_time_ >= settling_time) {
      *this = {};
    }
  }

  [[nodiscard]] bool has_ended(TimePoint now) const { return now >= end_time_; }

 private:
  /// Frames return within 2 s of the end of the cause.
  static constexpr Duration delay_max = 1500ms;

  Duration next_delay_{};
  TimePoint unhealthy_time_ = distant_past;
  TimePoint end_time_ = distant_past;
};

}  // namespace twinrender
