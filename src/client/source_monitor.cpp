#include "client/source_monitor.h"

namespace twinrender {
namespace {

constexpr Duration suspect_silence = 45ms;
constexpr Duration failed_silence = 90ms;
/// When a radio link returns, the source is heard again within this time of another site.
constexpr Duration return_skew = 30ms;
/// Longer than a leader failover, and short enough to recover before the source's prediction ends.
constexpr Tick suspect_lag_tick_count = 19;
constexpr Tick failed_lead_tick_count = 15;
constexpr Tick slow_feed_lead_tick_count = 4;
/// How long the source may take to reach another site's state. After an outage, edges reconnect at different times.
constexpr Duration catch_up_timeout = 40ms;
constexpr Duration outage_catch_up_timeout = 1s;

}  // namespace

bool is_state_stale(Tick state_tick, Tick current_tick) {
  return state_tick + suspect_lag_tick_count < current_tick;
}

void SourceMonitor::record_other_contact(TimePoint now, Tick state_tick, Tick current_tick) {
  first_contact_time_ = first_contact_time_.value_or(now);
  other_state_tick_ = std::max(other_state_tick_, state_tick);
  has_seen_outage_ = has_seen_outage_ ||
                     (now - *first_contact_time_ >= return_skew && is_state_stale(other_state_tick_, current_tick));
}

SourceHealth SourceMonitor::assess_health(TimePoint now, const Stream& source, Tick current_tick) {
  if (source.get_end_reason()) {
    return SourceHealth::silent;
  }
  const Duration silence = source.get_silence(now);
  if (silence > suspect_silence) {
    // Only contact after the silence began shows that the radio works.
    if (first_contact_time_ && now - *first_contact_time_ > silence - suspect_silence) {
      first_contact_time_.reset();
    }
    const bool is_other_site_heard = first_contact_time_ && now - *first_contact_time_ >= return_skew;
    return silence >= failed_silence && is_other_site_heard ? SourceHealth::silent : SourceHealth::suspect;
  }

  const Tick state_tick = source.get_status().state_tick;
  const bool is_feed_slow = source.get_status().feed_delay > slow_feed_delay;
  const bool is_far_behind = is_state_stale(state_tick, current_tick);
  if (!is_far_behind && !is_feed_slow) {
    *this = {};
    return SourceHealth::healthy;
  }
  if (lead_ && state_tick >= lead_->state_tick) {
    lead_.reset();
  }
  if (!lead_ &&
      other_state_tick_ >= state_tick + (is_far_behind ? failed_lead_tick_count : slow_feed_lead_tick_count)) {
    lead_ = {now, other_state_tick_};
  }
  const Duration timeout = has_seen_outage_ ? outage_catch_up_timeout : catch_up_timeout;
  return lead_ && now - lead_->time >= timeout ? SourceHealth::lagging : SourceHealth::suspect;
}

}  // namespace twinrender
