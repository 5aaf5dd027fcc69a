#pragma once

#include <optional>

#include "client/rate/one_way_delay.h"

namespace twinrender {

/// Bounds the uplink's queue by sending fewer updates. An edge renders the ticks between them with the latest pose.
class UplinkController {
 public:
  /// delay is the uplink's one-way delay plus any constant.
  void record_delay(TimePoint now, Duration delay);
  /// Returns the number of ticks from one update to the next.
  [[nodiscard]] int get_update_interval() const { return update_interval_; }

 private:
  std::optional<OneWayDelay> delay_;
  TimePoint change_time_ = distant_past;
  TimePoint probe_time_ = distant_past;  ///< When the interval fell, unless it has risen since.
  int update_interval_ = 1;
};

}  // namespace twinrender
