#pragma once

#include "protocol/time.h"

namespace twinrender {

/// Tells from the delays of a stream's frames whether it is likely to miss refreshes soon. Its memory is short, since
/// most slowdowns of a host end within seconds. See journal/degrading-hosts.md.
class MarginMonitor {
 public:
  /// delay is the time for which the edge and the downlink have held the frame that has just arrived.
  void record_delay(TimePoint now, Duration delay) {
    if (delay >= delay_min) {
      start_time_ = now - late_time_ < memory_time ? start_time_ : now;
      late_time_ = now;
    }
  }

  /// True while long delays last or recur.
  [[nodiscard]] bool is_at_risk(TimePoint now) const {
    return now - late_time_ < memory_time && late_time_ - start_time_ >= series_duration_min;
  }

 private:
  /// A third of the longest playout delay. From half of it on, the first freeze usually precedes the switch.
  static constexpr Duration delay_min = 40ms;
  static constexpr Duration memory_time = 1500ms;
  /// The frames that one stall has held arrive within this time.
  static constexpr Duration series_duration_min = 100ms;

  TimePoint start_time_ = distant_past;
  TimePoint late_time_ = distant_past;
};

}  // namespace twinrender
