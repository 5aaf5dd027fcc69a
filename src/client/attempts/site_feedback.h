// Translates the result of an attempt into the site selector's penalties and its limit on attempts.
#pragma once

#include "client/attempts/attempt.h"
#include "client/attempts/failure_detector.h"

namespace twinrender {

/// source is null for a join. refusal_delay is set if the destination has refused.
void record_failed_attempt(TimePoint now, SiteSelector& selector, const Attempt& attempt, const Stream* source,
                           AttemptReason reason, std::optional<Duration> refusal_delay);
/// Records the switch from source, which is null for a join, to twin.
void record_completed_attempt(TimePoint now, SiteSelector& selector, const Stream* source, SourceHealth source_health,
                              const Attempt& attempt);

}  // namespace twinrender
