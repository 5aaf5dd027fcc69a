#pragma once

#include <optional>

#include "protocol/time.h"

namespace twinrender {

/// A host that is later than this discards an uplink datagram, whose frame could no longer be displayed.
inline constexpr Duration host_lag_max = 100ms;

/// Finds how many players a thread can play in time. A thread that tried to play more would fall ever further behind,
/// and serve none of them. See journal/load-generator.md.
class PlayerLimiter {
 public:
  static constexpr Duration interval = 250ms;

  explicit PlayerLimiter(TimePoint now) : start_time_(now) {}

  /// Records a pass of the thread's loop that took busy_time and left it lag behind. Returns true once per interval,
  /// when get_limit() may have changed.
  bool record_pass(TimePoint now, Duration busy_time, Duration lag, std::size_t player_count);
  /// Returns nothing while the thread plays all of its players.
  [[nodiscard]] std::optional<std::size_t> get_limit() const { return limit_; }

 private:
  std::optional<std::size_t> limit_;
  Duration overload_time_{};  ///< Of the latest consecutive intervals.
  // Of the current interval.
  TimePoint start_time_;
  Duration start_lag_{};
  Duration lag_min_{};
  Duration busy_time_{};
  Duration pass_time_max_{};
};

}  // namespace twinrender
