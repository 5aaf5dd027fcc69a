#include "client/attempts/failure_detector.h"

#include <utility>

#include "client/sites/state_age.h"

namespace twinrender {
namespace {

/// Exceeds slow_feed_delay, so that a usable feed never trails by this much.
constexpr TickCount lead_tick_count_min = 10;
/// Bounds the spread of the times at which edges reconnect after a logic outage.
constexpr Duration reconnect_spread_max = 1s;
/// A source that has returned from a longer silence than this is on a link that stalls, and its next silence may be
/// twice as much longer.
constexpr Duration ordinary_silence_max = 100ms;
constexpr Duration timeout_extension_max = 600ms;

}  // namespace

void FailureDetector::record_witness(TimePoint now, Tick state_tick) {
  if (!witness_time_ && now >= silence_suspicion_time_) {
    witness_time_ = now;
  }
  witness_state_tick_ = std::max(witness_state_tick_, state_tick);
}

SourceHealth FailureDetector::assess_health(TimePoint now, const SourceSample& source, Tick current_tick) {
  if (source.has_ended) {
    return SourceHealth::silent;
  }
  const SourceHealth health = assess_silence(now, source);
  return health == SourceHealth::healthy ? assess_lag(now, source, current_tick) : health;
}

SourceHealth FailureDetector::assess_silence(TimePoint now, const SourceSample& source) {
  if (source.activity_time > activity_time_) {
    const Duration silence = activity_time_ == distant_past ? Duration{} : source.activity_time - activity_time_;
    silences_.add_sample(now, silence);
    activity_time_ = source.activity_time;
  }
  silence_suspicion_time_ = source.activity_time + silence_timeout;
  if (witness_time_ < silence_suspicion_time_) {
    witness_time_.reset();
  }
  if (now < silence_suspicion_time_) {
    deadline_ = silence_suspicion_time_;
    return SourceHealth::healthy;
  }
  // After a radio outage or an address change, the source resumes one round trip later than a probe's reply.
  const Duration extension =
      std::clamp(std::max(2 * (silences_.get_value() - ordinary_silence_max), source.queueing_delay), Duration{},
                 timeout_extension_max);
  deadline_ = witness_time_ ? *witness_time_ + silence_timeout + source.round_trip + extension : never;
  return now >= deadline_ ? SourceHealth::silent : SourceHealth::suspect;
}

SourceHealth FailureDetector::assess_lag(TimePoint now, const SourceSample& source, Tick current_tick) {
  const bool is_stale = is_state_stale(source.state_tick, current_tick);
  if (std::exchange(source_state_tick_, source.state_tick) != source.state_tick || !is_stale) {
    progress_time_ = now;
  }
  const bool is_behind = is_stale || source.feed_delay > slow_feed_delay;
  if (!is_behind || (lead_ && source.state_tick >= lead_->witness_state_tick)) {
    lead_.reset();
  }
  const Tick required_state_tick = source.state_tick + lead_tick_count_min;
  if (is_behind && !lead_ && witness_state_tick_ >= required_state_tick) {
    // A healthy source gets the witness's state one feed delay later, plus a reconnect that grows with the outage.
    const Duration timeout = silence_timeout + source.round_trip +
                             std::clamp(source.feed_delay, Duration{}, slow_feed_delay) +
                             std::min(now - progress_time_, reconnect_spread_max);
    lead_ = {witness_state_tick_, required_state_tick, now + timeout};
  }
  if (lead_ && now >= lead_->deadline) {
    return SourceHealth::lagging;
  }
  deadline_ = std::min(deadline_, lead_ ? lead_->deadline : never);
  return is_stale ? SourceHealth::suspect : SourceHealth::healthy;
}

}  // namespace twinrender
