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
  const bool is_rising = delay_->add_sample(now, delay);
  const Duration excess_delay = delay - delay_->get_path_delay();
  // A delay that follows a probe needs no further evidence of its cause.
  if (excess_delay > tick_period && (is_rising || now - probe_time_ < probe_interval)) {
    update_interval_ = std::min(2 * update_interval_, update_interval_max);
    change_time_ = now;
    probe_time_ = distant_past;
  } else if (update_interval_ > 1 && now - change_time_ >= probe_interval && excess_delay < queue_time_min) {
    --update_interval_;
    change_time_ = probe_time_ = now;
  }
}

}  // namespace twinrender
