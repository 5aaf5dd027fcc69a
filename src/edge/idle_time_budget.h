#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "protocol/time.h"

namespace twinrender {

/// A token bucket of one worker's time. Optional work that waits for it keeps the worker's utilization below the level
/// at which admission reacts.
class IdleTimeBudget {
 public:
  /// busy_time is the worker's total, with the optional work.
  void record_busy_time(TimePoint now, Duration busy_time) {
    const Duration elapsed_time = now - std::exchange(time_, now).value_or(now);
    balance_ += elapsed_time * utilization_percent_max / 100 - (busy_time - std::exchange(busy_time_, busy_time));
    balance_ = std::clamp<Duration>(balance_, -tick_period, tick_period);
  }
  [[nodiscard]] bool has_idle_time() const { return balance_ > Duration{}; }

 private:
  static constexpr int utilization_percent_max = 75;

  std::optional<TimePoint> time_;
  Duration busy_time_{};
  Duration balance_{};
};

}  // namespace twinrender
