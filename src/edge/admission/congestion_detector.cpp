#include "edge/admission/congestion_detector.h"

#include <algorithm>
#include <utility>

namespace twinrender {
namespace {

/// Exceeds the loss up to which recoveries are bounded, so that no supported radio loses its repairs.
constexpr double heavy_loss_share = 0.6;
/// Replaces heavy_loss_share for congestion_memory after a trial has found a bottleneck, or become outdated.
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
/// A trial also fails at a bottleneck that is too slow without repairs. Its result is therefore outdated once the
/// delivered share has exceeded its minimum by this ratio for improvement_time_min.
constexpr double improved_delivery_ratio = 1.3;
constexpr Duration improvement_time_min = 1s;
/// A loss above this share counts as a failed trial. It may pass too quickly to start one, and leave its repairs
/// behind.
constexpr double outage_loss_share = 0.9;
/// Keeps the noise of a constant radio loss from raising the reference loss.
constexpr Duration mean_loss_time_constant = 1s;
/// Long enough for a lasting overload. It must end, since the loss includes that of the radios.
constexpr Duration overflow_time = 2s;

bool has_delivery_improved(double loss_share, double previous_loss_share) {
  return 1 - loss_share > improved_delivery_ratio * (1 - previous_loss_share);
}

}  // namespace

void CongestionDetector::record_loss(TimePoint now, double loss_share) {
  // Behind a long queue, the loss falls too slowly to halve within trial_time.
  if (now >= trial_end_time_ && !is_second_trial_ && loss_share >= 0.5 * peak_loss_share_ &&
      has_delivery_improved(loss_share, peak_loss_share_) && !std::exchange(is_trial_extended_, true)) {
    trial_end_time_ = now + trial_time;
  }
  if (now >= trial_end_time_) {
    is_trial_extended_ = false;
    trial_end_time_ = loss_start_time_ = never;
    const bool is_second_trial = std::exchange(is_second_trial_, false);
    const bool has_loss_fallen = loss_share < (is_second_trial ? steady_loss_ratio_min : 0.5) * peak_loss_share_;
    const bool is_confirmed = has_loss_fallen && (is_second_trial || now - congestion_memory < congestion_time_);
    returned_loss_share_ = loss_share + confirming_loss_rise;
    congestion_time_ = is_confirmed ? now : distant_past;
    confirmation_end_time_ = has_loss_fallen && !is_confirmed ? now + confirmation_time : distant_past;
    const bool is_refuted = !has_loss_fallen && !is_second_trial;
    next_trial_time_ = now + (is_refuted ? failed_trial_backoff : overflow_time);
    reference_loss_share_ = std::max(is_refuted ? 0 : reference_loss_share_, peak_loss_share_);
    reference_loss_time_ = now;
  }
  update_reference_loss(now, loss_share);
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
  const bool is_trial_outdated =
      reference_loss_share_ > heavy_loss_share && now - improvement_time_min >= reference_loss_time_;
  const bool is_recurring = now - congestion_memory < congestion_time_;
  if (loss_share <= std::max(is_recurring || is_trial_outdated ? recurring_loss_share : heavy_loss_share,
                             steady_loss_ratio_min * peak_loss_share_)) {
    loss_start_time_ = never;
    peak_loss_share_ = 0;
    return;
  }
  loss_start_time_ = std::min(loss_start_time_, now);
  peak_loss_share_ = std::max(peak_loss_share_, loss_share);
  if (now >= loss_start_time_ + heavy_loss_time_min &&
      (now >= next_trial_time_ || (is_trial_outdated && !is_recurring))) {
    trial_end_time_ = now + trial_time;
  }
}

void CongestionDetector::update_reference_loss(TimePoint now, double loss_share) {
  const Duration interval = now - std::max(std::exchange(sample_time_, now), now - mean_loss_time_constant);
  mean_loss_share_ += (loss_share - mean_loss_share_) * to_seconds(interval) / to_seconds(mean_loss_time_constant);
  if (now - congestion_memory >= reference_loss_time_) {
    reference_loss_share_ = 0;
    if (loss_share < outage_loss_share || now - trial_time < saturation_time_) {
      return;
    }
    reference_loss_share_ = loss_share;
  }
  reference_loss_share_ = std::max(reference_loss_share_, mean_loss_share_);
  if (reference_loss_share_ > heavy_loss_share && !has_delivery_improved(loss_share, reference_loss_share_)) {
    reference_loss_time_ = now;
  }
}

}  // namespace twinrender
