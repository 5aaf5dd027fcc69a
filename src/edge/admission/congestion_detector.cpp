#include "edge/admission/congestion_detector.h"

#include <algorithm>
#include <utility>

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
/// A radio fade may end during a trial, so the loss must rise by this share within this time of the repairs' return.
constexpr double confirming_loss_rise = 0.15;
constexpr Duration confirmation_time = 1500ms;
/// It must then fall again in a second trial, while that of a new fade keeps rising.
constexpr Duration second_trial_time = 700ms;
constexpr Duration failed_trial_backoff = 60s;
/// Long enough for a lasting overload. It must end, since the loss includes that of the radios.
constexpr Duration overflow_time = 2s;

}  // namespace

void CongestionDetector::record_loss(TimePoint now, double loss_share) {
  if (now >= trial_end_time_) {
    trial_end_time_ = loss_start_time_ = never;
    const bool is_second_trial = std::exchange(is_second_trial_, false);
    const bool has_loss_fallen = loss_share < (is_second_trial ? steady_loss_ratio_min : 0.5) * peak_loss_share_;
    const bool is_confirmed = has_loss_fallen && (is_second_trial || now - congestion_memory < congestion_time_);
    returned_loss_share_ = loss_share + confirming_loss_rise;
    congestion_time_ = is_confirmed ? now : distant_past;
    confirmation_end_time_ = has_loss_fallen && !is_confirmed ? now + confirmation_time : distant_past;
    next_trial_time_ = now + (has_loss_fallen ? overflow_time : failed_trial_backoff);
  }
  if (now < confirmation_end_time_ && loss_share > returned_loss_share_) {
    confirmation_end_time_ = distant_past;
    trial_end_time_ = now + second_trial_time;
    is_second_trial_ = true;
    peak_loss_share_ = 0;
  }
  if (is_second_trial_) {
    // The clients' reports lag, so the loss peaks after the trial's start.
    peak_loss_share_ = std::max(peak_loss_share_, loss_share);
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
