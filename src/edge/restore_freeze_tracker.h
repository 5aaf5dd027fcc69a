#pragma once

#include <map>

#include "protocol/session_report.h"

namespace twinrender {

class InstanceTable;

/// Measures the freezes that begin in a client which a restore ends, and end in the session's next client. The first
/// reports to all nearby sites, and only the site that the second joins counts the freeze.
class RestoreFreezeTracker {
 public:
  /// Takes HandshakeRequest::rollback_missed_count. A session has one pending report.
  void add_report(TimePoint now, SessionId session_id, std::uint32_t missed_count);
  /// Returns the freezes of the sessions that have joined since their report, and display the new instance.
  [[nodiscard]] std::vector<SessionEvent> take_ended_freezes(TimePoint now, const InstanceTable& table);

 private:
  struct Report {
    TimePoint time;
    std::uint32_t missed_count = 0;
  };

  std::map<SessionId, Report> reports_;
};

}  // namespace twinrender
