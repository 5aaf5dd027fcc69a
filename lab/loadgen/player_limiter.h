#pragma once

#include <optional>
#include <unordered_map>
#include <vector>

#include "protocol/time.h"

namespace twinrender {

/// Finds how many players a thread can play in time. A thread that tried to play more would fall ever further behind,
/// and serve none of them. See journal/load-generator.md.
class PlayerLimiter {
 public:
  static constexpr Duration interval = 250ms;
  static constexpr Duration shed_duration = 5 * interval;

  explicit PlayerLimiter(TimePoint now) : start_time_(now) {}

  /// Records a pass of the thread's loop that took busy_time and left it lag behind. Returns true once per interval,
  /// when get_limit() may have changed.
  bool record_pass(TimePoint now, Duration busy_time, Duration lag, std::size_t player_count);
  /// Returns the players to suspend from now for shed_duration, so that get_limit() of player_indexes remain. They
  /// take turns, and each is played for at least an interval in between, so no gap comes near the limit of 2 s.
  [[nodiscard]] std::vector<std::size_t> select_shed_players(TimePoint now, std::vector<std::size_t> player_indexes);
  /// Returns nothing while the thread plays all of its players.
  [[nodiscard]] std::optional<std::size_t> get_limit() const { return limit_; }

 private:
  std::optional<std::size_t> limit_;
  std::unordered_map<std::size_t, TimePoint> resume_times_;  ///< By player index.
  // Of the current interval.
  TimePoint start_time_;
  Duration start_lag_{};
  Duration lag_min_{};
  Duration busy_time_{};
  Duration pass_time_max_{};
};

}  // namespace twinrender
