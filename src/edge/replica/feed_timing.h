#pragma once

#include <span>

#include "edge/replica/feed_connection.h"

namespace twinrender {

/// An edge's estimates of the tick clock and of the time at which a tick should arrive.
class FeedTiming {
 public:
  /// Follows the most advanced clock of the live connections with the highest clock epoch.
  void update_clock(TimePoint now, std::span<const std::optional<FeedConnection>> connections, Tick published_tick);
  void record_arrival(TimePoint now, Tick tick);

  [[nodiscard]] const TickClock& get_clock() const { return clock_; }
  /// Returns the median time from sealing to arrival of the recent ticks.
  [[nodiscard]] Duration get_typical_delay() const { return typical_delay_; }
  /// Returns true if the successor of tick is overdue on a connection with path_delay. False without a clock.
  [[nodiscard]] bool is_late(TimePoint now, Tick tick, Duration path_delay) const;

 private:
  static constexpr std::size_t delay_sample_count = 127;

  TickClock clock_;
  std::array<Duration, delay_sample_count> delays_{};
  std::size_t arrival_count_ = 0;
  Duration typical_delay_{};
};

}  // namespace twinrender
