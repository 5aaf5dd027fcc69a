#pragma once

#include "client/api/client_events.h"
#include "protocol/stream_messages.h"

namespace twinrender {

/// Tells the application how its session began and ended, and when the state in its frames has been corrected.
class SessionTracker {
 public:
  void record_frame(const FrameHeader& header, EventQueue& events) {
    if (!first_unreported_tick_) {
      first_unreported_tick_ = header.state_tick;
      events.push(SessionStarted{header.is_session_resumed});
    }
    record_live_tick(header.state_tick);
  }

  /// This client's incarnation has held the session at state_tick.
  void record_live_tick(Tick state_tick) { live_tick_ = std::max(live_tick_.value_or(0), state_tick); }

  /// Takes SiteUpdate::corrected_tick.
  void handle_correction(Tick corrected_tick, EventQueue& events) {
    if (first_unreported_tick_ && corrected_tick >= *first_unreported_tick_) {
      first_unreported_tick_ = corrected_tick + 1;
      events.push(StateCorrected{corrected_tick});
    }
  }

  [[nodiscard]] AttemptReason get_end_reason(const StreamEnd& end) const {
    return live_tick_ ? end.get_reason(*live_tick_) : end.reason;
  }

 private:
  std::optional<Tick> live_tick_;
  /// The first state tick that a frame may have shown and no StateCorrected covers.
  std::optional<Tick> first_unreported_tick_;
};

}  // namespace twinrender
