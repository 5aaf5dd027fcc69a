// Bounds the influence of one client on what its site learns.
#pragma once

#include "protocol/stall_messages.h"

namespace twinrender {

struct ReportedStall {
  SessionId session_id = 0;
  StallReport report;
};

/// Limits the rate of one instance's reports. After a gap it drops exposure as well, so rates stay unbiased.
class StallReportLimiter {
 public:
  [[nodiscard]] bool try_accept(TimePoint now, const StallReport& report) {
    const bool is_gap = report.gap_ms != 0;
    if (now - gap_time_ < dead_time || (!is_gap && now - exposure_time_ < exposure_interval / 2)) {
      return false;
    }
    (is_gap ? gap_time_ : exposure_time_) = now;
    return true;
  }

 private:
  /// No multiple of a usual period, so that it does not end just as the next periodic stall begins.
  static constexpr Duration dead_time = 7'300ms;

  TimePoint gap_time_ = distant_past;
  TimePoint exposure_time_ = distant_past;
};

}  // namespace twinrender
