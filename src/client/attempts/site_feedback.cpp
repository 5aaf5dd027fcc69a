#include "client/attempts/site_feedback.h"

namespace twinrender {
namespace {

/// A slow logic tier delays all feeds alike, so a feed lags only beside one that is not slow.
bool is_lagging(const Stream& stream, const Stream& other) {
  return stream.has_slow_feed() && !other.has_slow_feed();
}

}  // namespace

void record_failed_attempt(TimePoint now, SiteSelector& selector, const Attempt& attempt, const Stream* source,
                           AttemptReason reason, std::optional<Duration> refusal_delay) {
  const std::string& site_id = attempt.destination.site.id;
  if (reason == AttemptReason::source_returned) {
    selector.get_limiter().record_attempt(now);
  } else if (attempt.summary.kind != AttemptKind::handover) {
    if (!refusal_delay) {
      selector.add_penalty(now, site_id, failure_penalty);
    }
  } else if (refusal_delay && reason != AttemptReason::feed_lagging) {
    selector.record_refusal(now, site_id, *refusal_delay);
  } else if (reason == AttemptReason::twin_lossy && attempt.summary.reason == AttemptReason::source_draining) {
    // A lossy path says nothing about other sites, so it does not use up the attempts of a drain.
    selector.add_penalty(now, site_id, lasting_failure_penalty);
  } else if (reason == AttemptReason::twin_lossy) {
    selector.record_failure(now, site_id, lasting_failure_penalty);
  } else {
    selector.record_failure(now, site_id,
                            attempt.twin && is_lagging(*attempt.twin, *source) ? damping_window : failure_penalty);
  }
}

void record_completed_attempt(TimePoint now, SiteSelector& selector, const Stream* source, SourceHealth source_health,
                              const Attempt& attempt) {
  const Stream& twin = *attempt.twin;
  selector.record_switch(now, twin.get_site().id, source_health > SourceHealth::suspect);
  if (source == nullptr || source->get_site().id == twin.get_site().id) {
    return;
  }
  if (source_health > SourceHealth::silent || is_lagging(*source, twin)) {
    // A slow feed or link keeps up once its players have left and lags again when they return, so they stay away long.
    selector.add_penalty(now, source->get_site().id, damping_window);
    selector.get_limiter().record_failure(now);
  } else if (source_health == SourceHealth::silent) {
    selector.add_penalty(now, source->get_site().id, failure_penalty);
  } else if (source->get_status().should_evacuate || attempt.summary.reason == AttemptReason::source_slow) {
    // A server that is slow only under load looks healthy once it is empty, so each evacuation doubles the absence.
    selector.add_penalty(now, source->get_site().id, lasting_failure_penalty);
  }
}

}  // namespace twinrender
