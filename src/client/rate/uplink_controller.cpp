#include "client/rate/uplink_controller.h"

namespace twinrender {
namespace {

/// An edge keeps rendering through the loss of one update at this interval.
constexpr int update_interval_max = 6;
/// Without a queue, the interval falls by one tick in this time.
constexpr Duration probe_interval = 500ms;

}  // namespace

void UplinkController::record_delay(TimePoint now, Duration delay) {
  if (!delay_) {
    delay_.emplace(now, delay);
  }
  if (delay_->add_sample(now, delay) && delay - delay_->get_path_delay() > tick_period) {
    update_interval_ = std::min(2 * update_interval_, update_interval_max);
    change_time_ = now;
  } else if (now - change_time_ >= probe_interval && delay - delay_->get_path_delay() < queue_time_min) {
    update_interval_ = std::max(update_interval_ - 1, 1);
    change_time_ = now;
  }
}

}  // namespace twinrender
