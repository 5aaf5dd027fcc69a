#pragma once

#include "client/stream.h"

namespace twinrender {

enum class SourceHealth : std::uint8_t {
  healthy,
  suspect,  ///< Silent or lagging. The radio or the logic tier may be the cause, so other sites are probed.
  silent,   ///< Silent while another site is heard.
  lagging,  ///< Its state trails another site's.
};

/// True if state_tick trails current_tick by more than a leader failover explains.
[[nodiscard]] bool is_state_stale(Tick state_tick, Tick current_tick);

/// Tells a failed source from a radio or logic outage, in which a recovery would gain nothing.
class SourceMonitor {
 public:
  /// Records a datagram from the source's site outside its stream, or from any other site.
  void record_other_contact(TimePoint now, Tick state_tick, Tick current_tick);
  SourceHealth assess_health(TimePoint now, const Stream& source, Tick current_tick);
  /// Returns the state tick that a replacement for a lagging source must have reached.
  [[nodiscard]] Tick get_leading_tick() const { return lead_ ? lead_->state_tick : 0; }

 private:
  struct Lead {
    TimePoint time;
    Tick state_tick = 0;
  };

  std::optional<TimePoint> first_contact_time_;
  Tick other_state_tick_ = 0;
  /// When another site was first seen ahead of the source, and its state tick then.
  std::optional<Lead> lead_;
  bool has_seen_outage_ = false;
};

}  // namespace twinrender
