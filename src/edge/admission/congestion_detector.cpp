#include "edge/admission/congestion_detector.h"

#include <algorithm>

namespace twinrender {
namespace {

/// Exceeds the loss up to which recoveries are bounded, so that no supported radio loses its repairs.
constexpr double heavy_loss_share = 0.6;
/// Replaces heavy_loss_share for congestion_memory after a trial has found a bottleneck.
constexpr double recurring_loss_share = 0.25;
constexpr Duration congestion_memory = 60s;
constexpr Duration heavy_loss_time_min = 500ms;
/// The loss that a client reports after an outage falls below this share of its peak within heavy_loss_time_min.
constexpr double steady_loss_ratio_min = 0.9;
/// Four times the time constant of the clients' measurement.
constexpr Duration trial_time = 2s;
constexpr Duration failed_trial_backoff = 60s;
/// Long enough for a lasting overload. It must end, since the loss includes that of the radios.
constexpr Duration overflow_time = 2s;

}  // namespace

void CongestionDetector::record_loss(TimePoint now, double loss_share) {
  if (now >= trial_end_time_) {
    trial_end_time_ = loss_start_time_ = never;
    const bool is_congested = loss_share < peak_loss_share_ / 2;
    congestion_time_ = is_congested ? now : distant_past;
    next_trial_time_ = now + (is_congested ? overflow_time : failed_trial_backoff);
  }
  overflow_share_ = now - overflow_time < congestion_time_ ? loss_share : 0;
  if (should_withhold_repairs()) {
    return;
  }
  const bool is_recurring = now - congestion_memory < congestion_time_;
  if (loss_share <=
      std::max(is_recurring ? recurring_loss_share : heavy_loss_share, steady_loss_ratio_min * peak_loss_share_)) {
    loss_start_time_ = never;
    peak_loss_share_ = 0;
    return;
  }
  loss_start_time_ = std::min(loss_start_time_, now);
  peak_loss_share_ = std::max(peak_loss_share_, loss_share);
  if (now >= std::max(loss_start_time_ + heavy_loss_time_min, next_trial_time_)) {
    trial_end_time_ = now + trial_time;
  }
}

}  // namespace twinrender
