#pragma once

#include <utility>

#include "logic/clock_epoch.h"
#include "protocol/tick_clock.h"

namespace twinrender {

/// A logic node's tick clock: the reference while the node leads, and otherwise an estimate of the leader's.
///
/// Readings get no credit for their path delay, so an estimate is never ahead of its source, and nodes that exchange
/// estimates cannot push each other forward. Only the leader's readings can move an estimate back.
class LogicClock {
 public:
  [[nodiscard]] const TickClock& get_clock() const { return clock_; }

  /// Returns true if this process has led, or has heard a leader's clock.
  [[nodiscard]] bool is_first_hand() const { return is_first_hand_; }

  /// Returns how far the estimate is ahead of the leader's last reading, or 0 if the leader is silent. Either that
  /// reading was delayed, or the local clock is fast.
  [[nodiscard]] Duration get_unconfirmed_lead(TimePoint now) const {
    return now < leader_silence_time_ ? unconfirmed_lead_ : Duration{};
  }

  /// For a node that does not lead. is_first_hand is the sender's.
  void add_reading(TimePoint now, const TickClockReading& reading, bool is_from_leader, bool is_first_hand) {
    if (is_first_hand) {
      is_first_hand_ = is_first_hand_ || is_from_leader;
      first_witness_time_ = std::min(first_witness_time_, now);
      has_live_witness_ = now - first_witness_time_ >= witness_duration_min;
    }
    if (is_from_leader) {
      leader_silence_time_ = now + leader_reading_lifetime;
    }
    if (is_from_leader || reading.epoch > clock_.get_epoch()) {
      clock_.add_reading(now, reading, 0s);
      unconfirmed_lead_ =
          reading.epoch == clock_.get_epoch() ? clock_.read(now).tick_time - reading.tick_time : Duration{};
    } else if (now >= leader_silence_time_) {
      // Beside a leader, followers would keep each other's estimates from following a slower clock.
      advance_to_reading(now, reading);
    }
  }

  /// Takes reading if it is ahead in the same epoch. A leader calls it only while its clock may have lost time.
  void advance_to_reading(TimePoint now, const TickClockReading& reading) {
    if (reading.epoch == clock_.get_epoch() && reading.tick_time > clock_.read(now).tick_time) {
      clock_.add_reading(now, reading, 0s);
    }
  }

  /// Makes this clock the reference. It continues the estimate if that agrees with the last committed entry,
  /// and otherwise starts leader_epoch at restart_tick.
  void start_leading(TimePoint now, std::uint64_t leader_epoch, const TickClockReading& last_entry, Tick restart_tick) {
    const TickClockReading own = clock_.read(now);
    const bool is_confirmed = std::exchange(is_first_hand_, true) || has_live_witness_;
    if (!is_confirmed || own.epoch == 0 || own.epoch < last_entry.epoch ||
        own.tick_time + estimate_lag_max < last_entry.tick_time) {
      set_reading(now, {leader_epoch, get_tick_duration(static_cast<std::int64_t>(restart_tick))});
    }
  }

  /// For the leader. A peer may follow a higher epoch from a leader that committed nothing, and would ignore
  /// this clock unless it takes a higher epoch still.
  void supersede_epoch(TimePoint now, std::uint64_t leader_epoch, std::uint64_t peer_epoch) {
    if (peer_epoch > clock_.get_epoch() && peer_epoch < leader_epoch) {
      set_reading(now, {leader_epoch, clock_.read(now).tick_time});
    }
  }

  /// For the leader. A clock below generation_min continues under leader_epoch, at tick_min or later.
  void enforce_floor(TimePoint now, std::uint64_t leader_epoch, std::uint64_t generation_min, Tick tick_min) {
    const Duration time_min = get_tick_duration(static_cast<std::int64_t>(tick_min));
    if (const TickClockReading own = clock_.read(now); get_clock_generation(own.epoch) < generation_min) {
      set_reading(now, {leader_epoch, std::max(own.tick_time, time_min)});
    }
  }

 private:
  /// A new leader waits at most this long for its estimate to reach the last committed tick.
  static constexpr Duration estimate_lag_max = 100ms;
  /// A peer that sends for this long runs. One burst may be the delayed last messages of a crashed process.
  static constexpr Duration witness_duration_min = 50ms;
  static constexpr Duration leader_reading_lifetime = 100ms;

  void set_reading(TimePoint now, const TickClockReading& reading) {
    clock_ = {};
    unconfirmed_lead_ = {};
    clock_.add_reading(now, reading, 0s);
  }

  TickClock clock_;
  bool is_first_hand_ = false;
  TimePoint first_witness_time_ = never;
  bool has_live_witness_ = false;
  TimePoint leader_silence_time_ = distant_past;
  Duration unconfirmed_lead_{};
};

}  // namespace twinrender
