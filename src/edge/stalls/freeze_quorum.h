#pragma once

#include <absl/container/flat_hash_map.h>

#include "protocol/identifiers.h"
#include "protocol/stall_messages.h"

namespace twinrender {

/// Finds the freezes that many of an edge's clients report at once, which show the stalls of its network. See
/// journal/slow-servers.md.
class FreezeQuorum {
 public:
  void record_freeze(TimePoint now, SessionId session_id, Duration freeze) { reports_[session_id] = {now, freeze}; }
  /// Counts a long gap like a freeze, since it freezes an arrival that has not yet learned it.
  void record_gap(TimePoint now, SessionId session_id, const StallReport& report);
  /// Returns the delay that a quorum of session_count sessions has just met, and discards their reports. Returns 0
  /// without one.
  [[nodiscard]] Duration take_shared_delay(TimePoint now, std::size_t session_count);

 private:
  struct Report {
    TimePoint time;
    Duration freeze{};
  };

  absl::flat_hash_map<SessionId, Report> reports_;
};

}  // namespace twinrender
