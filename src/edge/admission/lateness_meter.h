#pragma once

#include <absl/container/flat_hash_map.h>

#include "edge/work_totals.h"
#include "protocol/identifiers.h"
#include "protocol/stall_messages.h"

namespace twinrender {

/// Computes SiteStatus::lateness_ms from the server's own stalls and failures, and from the freezes that many of its
/// clients report at once, which show the stalls of its network. See journal/slow-servers.md.
class LatenessMeter {
 public:
  void record_freeze(SessionId session_id, Duration freeze) { reports_[session_id] = {time_, freeze}; }
  /// Counts a long gap like a freeze, since it freezes an arrival that has not yet learned it.
  void record_gap(SessionId session_id, const StallReport& report);
  void record_sample(const LoadSample& sample, std::size_t session_count);
  [[nodiscard]] std::uint16_t get_lateness_ms() const;

 private:
  struct Report {
    TimePoint time;
    Duration freeze{};
  };

  /// Returns the delay that a quorum of the sessions has just met, and discards their reports. Returns 0 without one.
  [[nodiscard]] Duration take_shared_delay(std::size_t session_count);

  TimePoint time_;  ///< The sum of the samples' intervals.
  absl::flat_hash_map<SessionId, Report> reports_;
  Duration failure_lateness_{};  ///< Of the samples in which frames were too late or lost.
  Duration sibling_lateness_{};  ///< Of the evidence that only justifies the choice of a sibling.
};

}  // namespace twinrender
