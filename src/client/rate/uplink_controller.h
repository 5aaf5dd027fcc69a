#pragma once

#include "protocol/time.h"

namespace twinrender {

/// Bounds the uplink's queue by sending fewer updates. An edge renders the ticks between them with the latest pose. A
/// queue raises the delay again and again, whereas a longer path or a stall raises it once.
class UplinkController {
 public:
  /// delay is the uplink's one-way delay plus any constant.
  void record_delay(TimePoint now, Duration delay);
  /// Returns the number of ticks from one update to the next.
  [[nodiscard]] int get_update_interval() const { return update_interval_; }

 private:
  void handle_window(TimePoint now, Duration delay);

  TimePoint window_end_time_ = distant_past;
  Duration window_delay_{};  ///< The least in the current window.
  /// The delay at the latest rise or fall, and before the current series of rises.
  Duration level_delay_{};
  Duration start_delay_{};
  TimePoint change_time_ = distant_past;
  int rise_count_ = 0;
  int update_interval_ = 1;
};

}  // namespace twinrender
