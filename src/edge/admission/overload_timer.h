#pragma once

#include <algorithm>

#include "protocol/time.h"

namespace twinrender {

/// Tells a lasting overload from a brief one.
class OverloadTimer {
 public:
  void record_sample(TimePoint now, Duration interval, bool is_overloaded) {
    end_time_ = is_overloaded ? now + overload_gap_max : end_time_;
    overload_time_ =
        std::clamp(overload_time_ + (now < end_time_ ? interval : -interval), Duration{}, 2 * lasting_overload_time);
  }
  [[nodiscard]] bool is_lasting() const { return overload_time_ >= lasting_overload_time; }

 private:
  /// A handover from an overloaded server may freeze and adds load, so a shorter overload moves and limits nobody. The
  /// handovers still end within 3 s of its start.
  static constexpr Duration lasting_overload_time = 1100ms;
  /// Under a quota, only some samples have late frames.
  static constexpr Duration overload_gap_max = 150ms;

  /// Rises during an overload, and falls otherwise.
  Duration overload_time_{};
  TimePoint end_time_ = distant_past;
};

}  // namespace twinrender
