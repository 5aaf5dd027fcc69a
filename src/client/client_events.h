#pragma once

#include <variant>

#include "protocol/handover.h"

namespace twinrender {

/// Reported once per input, in sequence order, and again if an edge ever names another tick for it.
struct InputAcknowledged {
  InputSequence sequence = 0;
  Tick tick = 0;
  TimePoint time;
};

/// A completed handover is reported 1 s after its switch, when its freeze and flicker are known.
struct AttemptFinished {
  TimePoint start_time;  ///< When the attach request was first sent.
  AttemptSummary summary;
};

/// No site in reach admits the player. The client tries again after retry_delay.
struct JoinRefused {
  AttemptReason reason{};
  Duration retry_delay{};
};

/// The logic tier has ended the session. A new session needs new credentials.
struct SessionExpired {};

struct SitesChanged {};

using ClientEvent = std::variant<InputAcknowledged, AttemptFinished, JoinRefused, SessionExpired, SitesChanged>;

}  // namespace twinrender
