#include "client/attempts/failure_detector.h"

#include <utility>

#include "client/sites/state_age.h"

namespace twinrender {
namespace {

/// Bounds the spread of the times at which edges reconnect after a logic outage.
constexpr Duration reconnect_spread_max = 1s;
/// How long the evidence of a shared lag holds.
constexpr Duration shared_lag_duration = 2500ms;
/// Edges resume at different times after a restart of the logic tier. This is the limit of 2 s, less one recovery and
/// the probe interval after which the client learns of the restart.
constexpr Duration restart_tolerance = 1400ms;
/// Bounds what the late resumptions of other servers add to restart_tolerance. The sum leaves as much again for the
/// election and a recovery within the limit of 5 s.
constexpr Duration restart_extension_max = 1100ms;
/// After a restart, logic nodes replay their logs and drain the inputs of the outage for up to this long. Any of them
/// may stop its feeds meanwhile.
constexpr Duration backlog_duration_max = 8s;
/// The limit of 2 s, less a recovery of 400 ms and one that fails after 450 ms.
constexpr Duration shared_lag_gap_max = 1150ms;
/// Outlasts the interval of the lowest frame rate.
constexpr Duration frame_timeout = 300ms;

}  // namespace

void FailureDetector::record_witness(TimePoint now, Tick state_tick, Tick current_tick, Duration round_trip,
                                     bool is_queue_free) {
  if (now >= starvation_suspicion_time_ && is_queue_free && round_trip <= long_round_trip && state_tick != 0 &&
      !is_state_stale(state_tick, current_tick)) {
    // Only consecutive rounds of probes confirm, since the radio may have been out between any others.
    if (now - starvation_witness_time_.value_or(distant_past) > 2 * status_lifetime) {
      starvation_witness_time_ = now;
    }
    is_starvation_confirmed_ |= now - frame_timeout - round_trip >= starvation_witness_time_;
  }
  witness_state_tick_ = std::max(witness_state_tick_, state_tick);
  const auto get_age = [&](Tick tick) { return current_tick - std::min(tick, current_tick); };
  if (is_source_behind_ && state_tick != 0 && 2 * get_age(state_tick) >= get_age(source_state_tick_)) {
    shared_lag_end_time_ = now + shared_lag_duration;
    lagging_witness_time_ = now;
  }
}

void FailureDetector::record_feed_status(TimePoint now, const std::string& site_id, bool has_feed) {
  if (now >= restart_end_time_ + restart_extension_max) {
    missing_feed_times_.clear();
  } else if (!has_feed) {
    missing_feed_times_[site_id] = now;
  } else if (const auto entry = missing_feed_times_.extract(site_id)) {
    resumption_time_ = std::max(resumption_time_, entry.mapped());
  }
}

void FailureDetector::discard_starvation_evidence() {
  starvation_witness_time_.reset();
  is_starvation_confirmed_ = false;
}

SourceHealth FailureDetector::assess_health(TimePoint now, const SourceSample& source, Tick current_tick) {
  if (source.has_ended) {
    return SourceHealth::silent;
  }
  if (const std::uint64_t previous = std::exchange(clock_epoch_, source.clock_epoch);
      previous != 0 && previous != clock_epoch_) {
    // A restart does not explain a lag whose timeout had already expired.
    if (!lead_ || now < lead_->deadline) {
      restart_end_time_ = now + restart_tolerance;
    }
    backlog_end_time_ = now + backlog_duration_max;
  }
  SourceHealth health = silence_.assess_health(now, source, hedge_allowance_);
  deadline_ = silence_.get_deadline();
  health = health == SourceHealth::healthy ? assess_lag(now, source, current_tick) : health;
  const SourceHealth frame_health = assess_frames(now, source, current_tick);
  return health > SourceHealth::suspect ? health : std::max(health, frame_health);
}

SourceHealth FailureDetector::assess_frames(TimePoint now, const SourceSample& source, Tick current_tick) {
  const bool has_new_frame =
      source.timely_tick != 0 && std::exchange(timely_tick_, source.timely_tick) != source.timely_tick;
  // assess_lag() decides on a source that lacks the state for its frames.
  if (has_new_frame || !source.is_frame_expected || is_state_stale(source.state_tick, current_tick) ||
      starvation_suspicion_time_ == never) {
    starvation_suspicion_time_ = now + frame_timeout;
    discard_starvation_evidence();
  }
  if (is_starvation_confirmed_) {
    return SourceHealth::starved;
  }
  return now < starvation_suspicion_time_ ? SourceHealth::healthy : SourceHealth::suspect;
}

void FailureDetector::reset_source() {
  const BurstAllowance hedge_allowance = hedge_allowance_;
  *this = {};
  hedge_allowance_ = hedge_allowance;
}

SourceHealth FailureDetector::assess_lag(TimePoint now, const SourceSample& source, Tick current_tick) {
  const bool is_stale = is_state_stale(source.state_tick, current_tick);
  const bool has_advanced = std::exchange(source_state_tick_, source.state_tick) != source.state_tick;
  if (has_advanced || !is_stale) {
    progress_time_ = now;
  }
  if (source.state_tick + prediction_tick_count_max >= current_tick) {
    rendering_time_ = now;
  }
  is_source_behind_ = is_stale || source.feed_delay > slow_feed_delay;
  if (has_advanced && !is_source_behind_) {
    // The feed has resumed, so a restart of the logic tier excuses a later lag only as a shared one.
    restart_end_time_ = distant_past;
    lagging_witness_time_.reset();
  }
  if (!is_source_behind_ || (lead_ && source.state_tick >= lead_->witness_state_tick)) {
    lead_.reset();
  }
  // A usable feed never trails by this much, even if its latest frames were lost.
  const Tick required_state_tick = source.state_tick + count_ticks(slow_feed_delay + silence_timeout + tick_period);
  if (is_source_behind_ && !lead_ && witness_state_tick_ >= required_state_tick) {
    // A healthy source gets the witness's state one feed delay later, plus a reconnect that grows with the outage.
    const Duration timeout = silence_timeout + std::min(source.round_trip, long_round_trip) +
                             std::clamp(source.feed_delay, Duration{}, slow_feed_delay) +
                             std::min(now - progress_time_, reconnect_spread_max);
    lead_ = {witness_state_tick_, required_state_tick, now + timeout};
  }
  const TimePoint failure_time = lead_ ? std::max(lead_->deadline, get_lag_tolerance_end_time(now)) : never;
  if (now >= failure_time) {
    return SourceHealth::lagging;
  }
  deadline_ = std::min(deadline_, failure_time);
  return is_stale ? SourceHealth::suspect : SourceHealth::healthy;
}

TimePoint FailureDetector::get_lag_tolerance_end_time(TimePoint now) const {
  if (!is_lag_shared(now)) {
    return distant_past;
  }
  // A feed that has stopped, as in a district's partition, is left sooner than one that is only slow.
  const TimePoint stop_end_time =
      progress_time_ + (now < backlog_end_time_ ? reconnect_spread_max : reconnect_spread_max / 2);
  // The client learns of a restart up to one probe interval after the last witness has resumed.
  const TimePoint restart_end_time = lagging_witness_time_
                                         ? std::min(restart_end_time_, *lagging_witness_time_ + restart_tolerance)
                                         : restart_end_time_;
  // While further servers have no feed, the latest resumption counts like the restart itself.
  const Duration resumption_timeout = missing_feed_times_.empty() ? reconnect_spread_max : restart_tolerance;
  const TimePoint resumption_end_time =
      std::min(resumption_time_ + resumption_timeout, restart_end_time_ + restart_extension_max);
  return std::max(
      {restart_end_time, resumption_end_time, std::min(stop_end_time, rendering_time_ + shared_lag_gap_max)});
}

}  // namespace twinrender
