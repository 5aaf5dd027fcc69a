#include "edge/admission/health_monitor.h"

namespace twinrender {
namespace {

/// A smaller share of failed frames or bytes is the matter of single sessions.
constexpr double failed_share_min = 0.02;
/// A stall of this length counts like a delivery failure. The weight of a shorter one falls with the third power, so
/// that occasional stalls within the clients' slack add little: 0.06 for 20 ms.
constexpr Duration full_weight_stall_time = 50ms;
constexpr Duration score_time_constant = 10s;
constexpr Duration recent_score_time_constant = 1s;
/// Bounds the time that the score takes to decay.
constexpr double score_max = 2 * HealthMonitor::slow_score;
constexpr double healthy_score = HealthMonitor::slow_score / 2;
/// Each failure of a slow server evacuates this share, times the recent score. Ten per second evacuate it within 1 s.
constexpr double failure_evacuation_share = 0.02;
/// The minimum exceeds the 10 s within which a handover back counts as a return.
constexpr Duration hold_time_min = 12s;
constexpr Duration hold_time_max = 16 * hold_time_min;

}  // namespace

std::optional<SlowCause> find_delivery_failure(const LoadSample& sample) {
  const auto is_significant = [](std::uint64_t failed_count, std::uint64_t total_count) {
    return static_cast<double>(failed_count) > failed_share_min * static_cast<double>(total_count);
  };
  const HostSample& host = sample.host;
  const WorkTotals& work = sample.work;
  // The frames of one tick may all be queued at once.
  const bool is_queue_growing =
      host.queued_byte_count > sample.previous_queued_byte_count &&
      host.queued_byte_count * static_cast<std::uint64_t>(count_ticks(sample.interval)) > work.sent_byte_count;
  if (is_queue_growing || is_significant(host.overflow_byte_count, work.sent_byte_count)) {
    return SlowCause::egress;
  }
  if (is_significant(work.missed_tick_count, work.tick_count)) {
    return SlowCause::late_frames;
  }
  if (is_significant(host.receive_drop_count, work.tick_count)) {
    return SlowCause::receive_drops;
  }
  return std::nullopt;
}

void HealthMonitor::record_sample(const LoadSample& sample) {
  const std::optional<SlowCause> failure = find_delivery_failure(sample);
  const double stall_ratio = std::min(to_seconds(sample.stall_time) / to_seconds(full_weight_stall_time), 1.0);
  const double weight = failure ? 1 : stall_ratio * stall_ratio * stall_ratio;
  const auto get_decay = [&](Duration time_constant) {
    return to_seconds(time_constant) / to_seconds(time_constant + sample.interval);
  };
  score_ = std::min(score_ * get_decay(score_time_constant) + weight, score_max);
  recent_score_ = recent_score_ * get_decay(recent_score_time_constant) + weight;
  is_failing_ = failure && recent_score_ > 1.5;

  recovery_time_ += sample.interval;
  if (score_ >= slow_score) {
    if (!slow_cause_) {
      slow_cause_ = failure.value_or(SlowCause::stalls);
      ++slow_period_count_;
      // A server that is slow only under load looks healthy once its sessions have left, hence the backoff.
      hold_time_ = recovery_time_ < hold_time_ + hold_time_max
                       ? std::clamp(2 * hold_time_, hold_time_min, hold_time_max)
                       : hold_time_min;
    }
    recovery_time_ = {};
  } else if (score_ < healthy_score && recovery_time_ >= hold_time_) {
    slow_cause_.reset();
  }
  evacuation_share_ = slow_cause_ ? failure_evacuation_share * weight * recent_score_ : 0;
}

}  // namespace twinrender
