#include "client/playout/presentation_timeline.h"

#include <cmath>

namespace twinrender {
namespace {

/// Exceeds the difference between two sites' clock estimates, so that a switch causes no correction.
constexpr Duration drift_tolerance = 7ms;
/// A display time may precede a due time by this much, through rounding and jitter.
constexpr Duration display_time_tolerance = 1ms;
/// Of the presentation delay, and of an error that counts as drift.
constexpr Duration delay_max = 200ms;
/// The C API accepts a display time up to this far ahead.
constexpr Duration latch_time_max = 1s;
/// Keeps a small rise of the required delay from needing state lag.
constexpr Duration delay_headroom = 3ms;
/// The display's mean phase covers about this many refreshes.
constexpr int phase_sample_count = 8;

std::int64_t divide_down(Duration dividend, Duration divisor) {
  return dividend / divisor - (dividend % divisor < Duration{} ? 1 : 0);
}

}  // namespace

void PresentationTimeline::add_clock_reading(TimePoint now, const TickClockReading& reading, Duration path_delay) {
  if (!is_valid_reading(reading)) {
    return;
  }
  clock_.add_reading(now, reading, path_delay);
  if (clock_.get_epoch() == clock_epoch_) {
    return;
  }
  clock_epoch_ = clock_.get_epoch();
  newest_state_tick_ = 0;
  anchor_tick_ = get_current_tick(now);
  anchor_due_time_ = clock_.get_seal_time(anchor_tick_) + target_delay_ + latch_time_;
  if (const std::optional<TimePoint>& display_time = refreshes_.get_display_time(); display_time && is_phase_locked()) {
    anchor_due_time_ =
        *display_time - get_refresh_interval() * divide_down(*display_time - anchor_due_time_, get_refresh_interval());
  }
  ++id_;
}

bool PresentationTimeline::is_behind_reading(TimePoint now, const TickClockReading& reading) const {
  return is_started() && reading.epoch == clock_epoch_ && get_sealing_tick(reading) > get_current_tick(now) + 1;
}

void PresentationTimeline::record_state_tick(const TickClockReading& reading, Tick state_tick) {
  if (reading.epoch == clock_epoch_ && state_tick <= tick_max) {
    newest_state_tick_ = std::max(newest_state_tick_, state_tick);
  }
}

void PresentationTimeline::follow_clock_step(TimePoint now, const TickClockReading& reading, Duration round_trip,
                                             Tick state_tick) {
  record_state_tick(reading, state_tick);
  // The tick clock has reached every sealed tick, so an earlier reading has come over a slow feed.
  if (get_sealing_tick(reading) + count_ticks(round_trip + delay_max) < newest_state_tick_) {
    return;
  }
  if (is_started() && reading.epoch == clock_epoch_ && now - get_seal_time(newest_state_tick_) > delay_max &&
      is_valid_reading(reading) && clock_.read(now).tick_time - reading.tick_time > round_trip + delay_max) {
    clock_ = {};
    clock_.add_reading(now, reading, {});
  }
}

void PresentationTimeline::handle_refresh(TimePoint now, TimePoint display_time, bool should_defer_correction) {
  refreshes_.record_refresh(display_time);
  // A rise of the latch time freezes the picture for as long, so one above delay_max needs two refreshes in a row.
  const Duration latch_time = std::clamp(display_time - now, Duration{}, latch_time_max);
  latch_times_.add_sample(now, std::min(latch_time, std::max(std::exchange(last_latch_time_, latch_time), delay_max)));
  latch_time_ = latch_times_.get_value();
  if (!is_started()) {
    return;
  }
  const Tick tick = get_due_tick(display_time);
  anchor_due_time_ = get_due_time(tick);
  anchor_tick_ = tick;
  if (is_phase_locked() && !refreshes_.is_rate_rising()) {
    lock_phase(display_time);
  }
  if (!should_defer_correction || std::chrono::abs(get_delay() - target_delay_) > delay_max) {
    correct_delay();
  }
}

void PresentationTimeline::lock_phase(TimePoint display_time) {
  const bool has_rate_changed = refreshes_.take_change();
  // The offset counts from the mean phase, since the last display time's jitter would add to this one's.
  anchor_due_time_ -= has_rate_changed ? Duration{} : phase_jitter_;
  const Duration offset = display_time - anchor_due_time_;
  // After a rate change the nearest refresh may have passed without a tick, so the due times move only later.
  const Duration advance_max = has_rate_changed ? display_time_tolerance : get_refresh_interval() / 2;
  const Duration shift = offset - get_refresh_interval() * divide_down(offset + advance_max, get_refresh_interval());
  anchor_due_time_ += shift;
  phase_jitter_ = has_rate_changed ? Duration{} : shift - shift / phase_sample_count;
}

Duration PresentationTimeline::get_delay() const {
  return anchor_due_time_ - latch_time_ - clock_.get_seal_time(anchor_tick_);
}

void PresentationTimeline::correct_delay() {
  const Duration delay = get_delay();
  const Duration phase_range = is_phase_locked() ? get_refresh_interval() : Duration{};
  // A repeated tick is a missed refresh, so it waits until drift has used up a tick, less the
  // drift of one deferral.
  const bool is_pending = std::exchange(is_target_pending_, false);
  const Duration delay_min = is_pending ? target_delay_ : target_delay_ - tick_period + delay_headroom;
  const bool is_too_short = delay < delay_min;
  if (is_too_short || delay > target_delay_ + phase_range + drift_tolerance) {
    const Duration error = delay - (is_too_short && !is_pending ? delay_min + delay_headroom : target_delay_);
    anchor_due_time_ -= is_phase_locked() ? get_refresh_interval() * divide_down(error, get_refresh_interval()) : error;
    ++id_;
    correction_count_ += is_pending ? 0 : 1;
  }
}

void PresentationTimeline::choose_delay(Duration required_delay, Duration reach_margin) {
  reach_margin_ = reach_margin;
  target_delay_ = std::clamp(required_delay + reach_margin + delay_headroom, default_delay, delay_max);
  // Locking to the nearest refresh may take half a tick from the delay.
  is_target_pending_ = required_delay + reach_margin + delay_headroom > default_delay - tick_period / 2;
  required_delays_.reset();
}

void PresentationTimeline::record_required_delay(TimePoint now, Duration required_delay) {
  required_delays_.add_sample(now, required_delays_.has_value() ? required_delay : target_delay_);
  target_delay_ =
      std::clamp(required_delays_.get_value() + reach_margin_ + delay_headroom, default_delay, target_delay_);
}

bool PresentationTimeline::is_phase_locked() const {
  const double refreshes_per_tick = std::chrono::duration<double>(tick_period) / get_refresh_interval();
  return std::abs(std::round(refreshes_per_tick) / refreshes_per_tick - 1) < refresh_rate_tolerance;
}

TimePoint PresentationTimeline::get_due_time(Tick tick) const {
  return anchor_due_time_ + get_tick_duration(static_cast<std::int64_t>(tick - anchor_tick_));
}

Tick PresentationTimeline::get_tick_at(TimePoint time) const {
  return static_cast<Tick>(
      std::max<std::int64_t>(0, static_cast<std::int64_t>(anchor_tick_) + count_ticks(time - anchor_due_time_)));
}

Tick PresentationTimeline::get_due_tick(TimePoint display_time) const {
  return get_tick_at(display_time + display_time_tolerance);
}

Tick PresentationTimeline::get_current_tick(TimePoint now) const {
  return static_cast<Tick>(std::max<std::int64_t>(0, count_ticks(clock_.read(now).tick_time)));
}

}  // namespace twinrender
