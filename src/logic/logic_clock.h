#pragma once

#include <tuple>

#include "protocol/tick_clock.h"

namespace twinrender {

/// A logic node's tick clock: the reference while the node leads, and otherwise an estimate of the leader's.
///
/// Readings get no credit for their path delay, so an estimate is never ahead of its source, and nodes that exchange
/// estimates cannot push each other forward. Only the leader's readings can move an estimate back.
class LogicClock {
 public:
  [[nodiscard]] const TickClock& get_clock() const { return clock_; }

  /// For a node that does not lead.
  void add_reading(TimePoint now, const TickClockReading& reading, bool is_from_leader) {
    const TickClockReading own = clock_.read(now);
    if (is_from_leader || std::tie(reading.epoch, reading.tick_time) > std::tie(own.epoch, own.tick_time)) {
      clock_.add_reading(now, reading, 0s);
    }
  }

  /// Makes this clock the reference of term. It continues the estimate if that agrees with the last committed entry,
  /// and otherwise starts a new epoch at restart_tick.
  void start_leading(TimePoint now, std::uint64_t term, const TickClockReading& last_entry, Tick restart_tick) {
    const TickClockReading own = clock_.read(now);
    if (own.epoch == 0 || own.epoch < last_entry.epoch || own.tick_time + estimate_lag_max < last_entry.tick_time) {
      set_reading(now, {term, get_tick_duration(static_cast<std::int64_t>(restart_tick))});
    }
  }

  /// For the leader of term. A peer may follow a higher epoch from a leader that committed nothing, and would ignore
  /// this clock unless it takes a higher epoch still.
  void supersede_epoch(TimePoint now, std::uint64_t term, std::uint64_t peer_epoch) {
    if (peer_epoch > clock_.get_epoch() && peer_epoch < term) {
      set_reading(now, {term, clock_.read(now).tick_time});
    }
  }

 private:
  /// A new leader waits at most this long for its estimate to reach the last committed tick.
  static constexpr Duration estimate_lag_max = 100ms;

  void set_reading(TimePoint now, const TickClockReading& reading) {
    clock_ = {};
    clock_.add_reading(now, reading, 0s);
  }

  TickClock clock_;
};

}  // namespace twinrender
