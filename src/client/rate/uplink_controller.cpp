#include "client/rate/uplink_controller.h"

namespace twinrender {
namespace {

constexpr Duration window = 60ms;
/// Exceeds an edge's poll interval.
constexpr Duration delay_change_min = 5ms;
constexpr int rise_count_min = 3;
constexpr Duration queueing_delay_min = 25ms;
/// An edge keeps rendering through the loss of one update at this interval.
constexpr int update_interval_max = 6;
/// After the delay has been constant for this long, the interval falls by one tick.
constexpr Duration probe_interval = 500ms;

}  // namespace

void UplinkController::record_delay(TimePoint now, Duration delay) {
  if (now >= window_end_time_) {
    handle_window(now, window_end_time_ == distant_past ? delay : window_delay_);
    window_end_time_ = now + window;
    window_delay_ = delay;
  }
  window_delay_ = std::min(window_delay_, delay);
}

void UplinkController::handle_window(TimePoint now, Duration delay) {
  if (delay > level_delay_ + delay_change_min && change_time_ != distant_past) {
    if (++rise_count_ >= rise_count_min && delay - start_delay_ >= queueing_delay_min) {
      update_interval_ = std::min(2 * update_interval_, update_interval_max);
    }
  } else if (delay < level_delay_ - delay_change_min) {
    rise_count_ = 0;
  } else if (now - change_time_ >= probe_interval) {
    rise_count_ = 0;
    update_interval_ = std::max(update_interval_ - 1, 1);
  } else {
    return;
  }
  level_delay_ = delay;
  start_delay_ = rise_count_ == 0 ? delay : start_delay_;
  change_time_ = now;
}

}  // namespace twinrender
