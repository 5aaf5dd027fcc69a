#pragma once

#include <utility>

#include "client/playout/refresh_meter.h"
#include "protocol/tick_clock.h"

namespace twinrender {

/// Maps ticks to display times: tick T is due a fixed delay after it is sealed. The delay is chosen at the join and
/// never rises, since that would repeat a refresh. A slower site or link is served by state lag.
class PresentationTimeline {
 public:
  /// Covers the commit, the feed, the downlink and its margin at a site with up to about 20 ms of backhaul.
  static constexpr Duration default_delay = 44ms;

  explicit PresentationTimeline(Duration refresh_interval) : refreshes_(refresh_interval) {}

  void set_refresh_interval(Duration refresh_interval) { refreshes_.declare_interval(refresh_interval); }
  void add_clock_reading(TimePoint now, const TickClockReading& reading, Duration path_delay);
  /// True if reading is more than a tick ahead of the estimate, even without its path's delay.
  [[nodiscard]] bool is_behind_reading(TimePoint now, const TickClockReading& reading) const;
  /// Takes the state tick that any edge has reported with reading.
  void record_state_tick(const TickClockReading& reading, Tick state_tick);
  /// Replaces the clock estimate with reading if the tick clock has lost time: the estimate is far ahead of reading,
  /// whose age is at most round_trip, and of every edge's state_tick.
  void follow_clock_step(TimePoint now, const TickClockReading& reading, Duration round_trip, Tick state_tick);
  /// Follows the display's phase and the tick clock's drift. A correction repeats or skips a tick, so it is put off
  /// while should_defer_correction, unless the error is so large that no frame could be displayed.
  void handle_refresh(TimePoint now, TimePoint display_time, bool should_defer_correction);
  /// Sets the delay before the first frame. reach_margin is what other sites require beyond required_delay.
  void choose_delay(Duration required_delay, Duration reach_margin);
  /// Lowers the delay once the serving site has required less for 5 to 10 s, as after a join on a congested link.
  void record_required_delay(TimePoint now, Duration required_delay);

  /// The remaining functions require is_started().
  [[nodiscard]] bool is_started() const { return clock_epoch_ != 0; }
  /// Returns the time from the seal of a tick to its arrival deadline.
  [[nodiscard]] Duration get_delay() const;
  /// Returns the newest tick that is due at display_time.
  [[nodiscard]] Tick get_due_tick(TimePoint display_time) const;
  /// Returns the time by which the frame of tick must have arrived.
  [[nodiscard]] TimePoint get_arrival_deadline(Tick tick) const { return get_due_time(tick) - latch_time_; }
  /// Returns the newest tick whose arrival deadline is at or before time.
  [[nodiscard]] Tick get_tick_at_deadline(TimePoint time) const { return get_tick_at(time + latch_time_); }
  [[nodiscard]] TimePoint get_seal_time(Tick tick) const { return clock_.get_seal_time(tick); }
  /// Returns the tick that the leader is sealing.
  [[nodiscard]] Tick get_current_tick(TimePoint now) const;
  /// Returns how long before a refresh the application asks for its frame.
  [[nodiscard]] Duration get_latch_time() const { return latch_time_; }
  [[nodiscard]] Duration get_refresh_interval() const { return refreshes_.get_interval(); }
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
  /// Moves the due times to the target delay if they are outside the accepted range.
  void correct_delay();

  RefreshMeter refreshes_;
  TickClock clock_;
  std::uint64_t clock_epoch_ = 0;
  Tick newest_state_tick_ = 0;
  WindowedExtremum<Duration, std::greater<>> required_delays_{5s};
  Duration reach_margin_{};
  Duration target_delay_ = default_delay;
  bool is_target_pending_ = false;  ///< The next refresh raises the delay to at least target_delay_.
  WindowedExtremum<Duration, std::greater<>> latch_times_{1s};
  Duration latch_time_{};
  Duration last_latch_time_{};  ///< Of the last refresh alone.
  Tick anchor_tick_ = 0;
  TimePoint anchor_due_time_;
  Duration phase_jitter_{};  ///< The offset of anchor_due_time_ from the display's mean phase.
  std::uint8_t id_ = 0;
  std::uint64_t correction_count_ = 0;
};

}  // namespace twinrender
