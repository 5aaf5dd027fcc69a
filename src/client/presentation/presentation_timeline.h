#pragma once

#include <utility>

#include "protocol/tick_clock.h"

namespace twinrender {

/// Maps ticks to display times: tick T is due a fixed delay after it is sealed. The mapping is independent of the
/// serving site, so a handover neither adds nor skips a refresh.
class PresentationTimeline {
 public:
  /// Covers the commit, the feed, the downlink and its margin at a site with up to about 20 ms of backhaul.
  static constexpr Duration default_delay = 44ms;

  explicit PresentationTimeline(Duration refresh_interval) : refresh_interval_(refresh_interval) {}

  void set_refresh_interval(Duration refresh_interval) {
    has_rate_changed_ = std::exchange(refresh_interval_, refresh_interval) != refresh_interval || has_rate_changed_;
  }
  void add_clock_reading(TimePoint now, const TickClockReading& reading, Duration path_delay);
  /// Follows the display's phase and the tick clock's drift. A correction repeats or skips a tick, so it is put off
  /// while should_defer_correction, as long as the error stays small.
  void handle_refresh(TimePoint now, TimePoint display_time, bool should_defer_correction);
  /// Raises the delay to required_delay at the next correction, and keeps it there for 5 to 10 s.
  void require_delay(TimePoint now, Duration required_delay);

  /// The remaining functions require is_started().
  [[nodiscard]] bool is_started() const { return clock_epoch_ != 0; }
  /// True if the delay suffices, and the latest correction has ended with a new frame.
  [[nodiscard]] bool is_steady(TimePoint now) const;
  /// Returns the time from the seal of a tick to its arrival deadline.
  [[nodiscard]] Duration get_delay() const;
  /// Returns the newest tick that is due at display_time.
  [[nodiscard]] Tick get_due_tick(TimePoint display_time) const;
  /// Returns the time by which the frame of tick must have arrived.
  [[nodiscard]] TimePoint get_arrival_deadline(Tick tick) const { return get_due_time(tick) - latch_time_; }
  /// Returns the newest tick whose arrival deadline is at or before time.
  [[nodiscard]] Tick get_tick_at_deadline(TimePoint time) const { return get_tick_at(time + latch_time_); }
  /// Returns the tick that the leader is sealing.
  [[nodiscard]] Tick get_current_tick(TimePoint now) const;
  /// Returns how long before a refresh the application asks for its frame.
  [[nodiscard]] Duration get_latch_time() const { return latch_time_; }
  [[nodiscard]] Duration get_refresh_interval() const { return refresh_interval_; }
  /// Returns the most ticks that become due from one refresh to the next: above 1 on a display slower than the ticks.
  [[nodiscard]] Tick get_tick_step_max() const;
  /// Changes with every correction.
  [[nodiscard]] std::uint8_t get_id() const { return id_; }
  [[nodiscard]] std::uint64_t get_clock_epoch() const { return clock_epoch_; }
  [[nodiscard]] std::uint64_t get_correction_count() const { return correction_count_; }

 private:
  [[nodiscard]] TimePoint get_due_time(Tick tick) const;
  [[nodiscard]] Tick get_tick_at(TimePoint time) const;
  /// True if a tick lasts a whole number of refreshes, so that due times can coincide with refreshes.
  [[nodiscard]] bool is_phase_locked() const;
  void lock_phase(TimePoint display_time);
  [[nodiscard]] Duration get_target_delay() const;
  /// Returns the delay below which a tick is repeated.
  [[nodiscard]] Duration get_delay_min() const;
  /// Moves the due times to the target delay if they are more than tolerance outside the accepted range.
  void correct_delay(TimePoint display_time, Duration tolerance);

  Duration refresh_interval_;
  bool has_rate_changed_ = false;  ///< Since the phase was last locked.
  TickClock clock_;
  std::uint64_t clock_epoch_ = 0;
  WindowedExtremum<Duration, std::greater<>> required_delays_{5s};
  Duration required_delay_{};
  TimePoint correction_end_time_ = distant_past;
  WindowedExtremum<Duration, std::greater<>> latch_times_{1s};
  Duration latch_time_{};
  std::optional<TimePoint> last_display_time_;
  Tick anchor_tick_ = 0;
  TimePoint anchor_due_time_;
  std::uint8_t id_ = 0;
  std::uint64_t correction_count_ = 0;
};

}  // namespace twinrender
