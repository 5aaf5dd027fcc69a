#pragma once

#include <utility>

#include "protocol/commands.h"
#include "protocol/tick_clock.h"

namespace twinrender {

/// Collects an edge's commands into one batch per tick, since a command that reaches the leader earlier only waits
/// there for the seal.
class CommandBatcher {
 public:
  explicit CommandBatcher(Duration poll_interval) : poll_interval_(poll_interval) {}

  /// Returns false if the batch is full.
  [[nodiscard]] bool try_add_command(const Command& command) {
    if (commands_.size() >= batch_size_max) {
      return false;
    }
    WireWriter{commands_}(command);
    return true;
  }

  /// Returns true once per tick, at the last poll from which a batch reaches the leader before the seal.
  [[nodiscard]] bool advance_tick(TimePoint now, const TickClock& clock, Duration path_delay) {
    const Tick tick = count_ticks(clock.read(now + path_delay + forwarding_time + poll_interval_).tick_time);
    return std::exchange(tick_, tick) != tick;
  }

  [[nodiscard]] Bytes take_batch() { return std::exchange(commands_, {}); }

 private:
  static constexpr std::size_t batch_size_max = 1U << 20U;
  /// From the feed node to the leader.
  static constexpr Duration forwarding_time = 3ms;

  Duration poll_interval_;
  Bytes commands_;
  /// The tick at whose seal the last batch was aimed.
  Tick tick_ = 0;
};

}  // namespace twinrender
