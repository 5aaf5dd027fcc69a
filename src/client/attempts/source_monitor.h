// Translates the serving stream's measurements for the failure detector.
#pragma once

#include "client/attempts/failure_detector.h"
#include "client/session/client_context.h"

namespace twinrender {

/// Returns the newest decoded tick, or 0 if its frame arrived later than any supported round trip explains.
[[nodiscard]] Tick get_timely_tick(const PresentationTimeline& timeline, const Stream& source);
/// Returns the tick that the leader was sealing when status was sent.
[[nodiscard]] Tick get_status_tick(TimePoint now, const PresentationTimeline& timeline, const StreamStatus& status);
/// Returns the result of FailureDetector::assess_health() for source.
[[nodiscard]] SourceHealth assess_source_health(TimePoint now, FailureDetector& detector, const ClientContext& context,
                                                const Stream& source, bool is_display_paused, bool has_overlap);

}  // namespace twinrender
