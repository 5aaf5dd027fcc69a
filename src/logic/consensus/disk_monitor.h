#pragma once

#include <algorithm>

#include "protocol/time.h"

namespace twinrender {

/// Tells a blocked disk from a slow one, by comparing the current wait for a completion with the recent ones.
class DiskMonitor {
 public:
  void handle_completion(TimePoint now) {
    if (wait_start_ != never && now - wait_start_ >= get_longest_wait(now)) {
      longest_wait_ = now - wait_start_;
      longest_wait_expiry_ = now + history_duration;
    }
    wait_start_ = never;
  }

  void update_wait(TimePoint now, bool has_pending_write) {
    wait_start_ = has_pending_write ? std::min(wait_start_, now) : never;
  }

  [[nodiscard]] bool is_blocked(TimePoint now) const {
    return wait_start_ != never && now - wait_start_ >= std::clamp(4 * get_longest_wait(now), timeout_min, timeout_max);
  }

 private:
  static constexpr Duration timeout_min = 200ms;
  /// Half of the time in which a leader reaches its limit of entries that wait for its disk.
  static constexpr Duration timeout_max = 4s;
  static constexpr Duration history_duration = 30s;

  [[nodiscard]] Duration get_longest_wait(TimePoint now) const {
    return now < longest_wait_expiry_ ? longest_wait_ : Duration{};
  }

  TimePoint wait_start_ = never;
  Duration longest_wait_{};
  TimePoint longest_wait_expiry_ = distant_past;
};

}  // namespace twinrender
