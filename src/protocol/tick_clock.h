#pragma once

#include "protocol/windowed_extremum.h"

namespace twinrender {

/// A reading of the leader's tick clock. The leader seals tick T when tick_time reaches get_tick_duration(T).
struct TickClockReading {
  /// Identifies the last setting of the clock; 0 if the sender has no estimate. A higher epoch supersedes.
  std::uint64_t epoch = 0;
  Duration tick_time{};

  static void visit_fields(auto& self, auto& visit) { visit(self.epoch, self.tick_time); }
  static constexpr std::size_t fixed_field_count = 2;
};

/// About 36 years. A larger tick from the network is malformed, since it could overflow time arithmetic.
inline constexpr TickCount tick_max = TickCount{1} << 36U;

[[nodiscard]] inline bool is_valid_reading(const TickClockReading& reading) {
  return reading.tick_time >= 0s && reading.tick_time <= get_tick_duration(tick_max);
}

/// Returns the tick that the leader was sealing at reading, by the sender's estimate. No path delay affects it.
[[nodiscard]] inline Tick get_sealing_tick(const TickClockReading& reading) {
  return is_valid_reading(reading) ? static_cast<Tick>(count_ticks(reading.tick_time)) : Tick{};
}

/// Estimates the leader's tick clock on the local monotonic clock, from readings that peers send.
class TickClock {
 public:
  /// path_delay is the least one-way delay from the sender of reading.
  void add_reading(TimePoint now, const TickClockReading& reading, Duration path_delay) {
    if (reading.epoch == 0 || reading.epoch < epoch_) {
      return;
    }
    if (reading.epoch > epoch_) {
      epoch_ = reading.epoch;
      origin_.reset();
    }
    origin_.add_sample(now, now - path_delay - reading.tick_time);
  }

  /// Returns 0 before the first reading.
  [[nodiscard]] std::uint64_t get_epoch() const { return epoch_; }
  [[nodiscard]] TickClockReading read(TimePoint now) const {
    return epoch_ == 0 ? TickClockReading{} : TickClockReading{epoch_, now - origin_.get_value()};
  }
  /// Requires get_epoch() > 0.
  [[nodiscard]] TimePoint get_seal_time(Tick tick) const {
    return origin_.get_value() + get_tick_duration(static_cast<std::int64_t>(tick));
  }

 private:
  std::uint64_t epoch_ = 0;
  WindowedMinimum<TimePoint> origin_{2s};
};

}  // namespace twinrender
