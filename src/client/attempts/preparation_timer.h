#pragma once

#include <algorithm>

#include "protocol/time.h"

namespace twinrender {

/// Bounds how long an attempt waits for a twin with StreamStatus::is_preparing. A game may load and warm up for any
/// time, but one server's renderer may never become ready, so the timeout follows the earlier attempts.
class PreparationTimer {
 public:
  /// Call it when an attempt starts to wait for its twin's frames. is_replacing is true if no source serves meanwhile.
  void start(TimePoint now, bool is_replacing) {
    start_time_ = preparing_time_ = now;
    timeout_ = std::max(learned_timeout_, is_replacing ? replacement_timeout_min : handover_timeout_min);
  }

  /// Call it while the twin prepares. Returns false after the timeout, and lengthens the next one.
  [[nodiscard]] bool try_wait(TimePoint now) {
    preparing_time_ = now;
    if (now - start_time_ < timeout_) {
      return true;
    }
    learned_timeout_ = std::min(timeout_factor * timeout_, timeout_max);
    return false;
  }

  void record_switch() { learned_timeout_ = std::min(2 * (preparing_time_ - start_time_), timeout_max); }

 private:
  /// Leaves time for another server within 2 s.
  static constexpr Duration replacement_timeout_min = 1s;
  static constexpr Duration handover_timeout_min = 10s;
  static constexpr int timeout_factor = 4;
  static constexpr Duration timeout_max = 10min;

  TimePoint start_time_;
  TimePoint preparing_time_;  ///< Of the last try_wait().
  Duration timeout_{};
  Duration learned_timeout_{};
};

}  // namespace twinrender
