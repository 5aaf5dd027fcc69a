#include "protocol/congestion_controller.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace twinrender {
namespace {

/// A loss that does not depend on the load reaches overflow_score once in about a million partly lost frames.
constexpr int overflow_score = 20;
constexpr int head_loss_weight = 3;
/// A delivery rate of this multiple of the measured one shows that the limit has ended.
constexpr double excess_ratio_min = 1.2;
/// A shorter series of tail losses may be the end of an outage of many sessions. For as long after a measurement,
/// further ones stem from the load before it.
constexpr Duration evidence_time = queue_drain_time / 2;

/// Returns the weight of a sample of interval in a mean that covers previous_time.
double get_weight(Duration interval, Duration previous_time) {
  return to_seconds(interval) / to_seconds(previous_time + interval);
}

}  // namespace

bool CongestionController::detect_overflow(const DeliverySample& sample) {
  const auto get_score = [&](Duration period) {
    return overflow_score * to_seconds(sample.interval) / to_seconds(period);
  };
  const double sample_score = std::min<double>(
      sample.losses.tail_loss_count - head_loss_weight * sample.losses.head_loss_count, get_score(evidence_time));
  tail_loss_score_ =
      std::clamp<double>(tail_loss_score_ + sample_score - get_score(idle_hold_time_max), 0, overflow_score);
  return tail_loss_score_ == overflow_score;
}

void CongestionController::record_saturation(const DeliverySample& sample) {
  const Duration elapsed_time = std::exchange(time_since_saturation_, {}) + sample.interval;
  // The probe after the longest hold time finds the same limit again.
  const bool is_same_limit = is_limited() || elapsed_time < idle_hold_time_max;
  limit_duration_ = is_same_limit ? std::min(limit_duration_ + elapsed_time, idle_hold_time_max) : Duration{};
  const double bytes_per_s = std::max(sample.delivered_size, 1.0) / to_seconds(sample.interval);
  const Duration previous_time = std::min(saturation_time_, queue_drain_time);
  saturation_time_ += sample.interval;
  measured_bytes_per_s_ = previous_time == Duration{} ? bytes_per_s
                                                      : std::lerp(measured_bytes_per_s_, bytes_per_s,
                                                                  get_weight(sample.interval, previous_time));
  probe_progress_ = 0;
  mean_bytes_per_s_ = measured_bytes_per_s_;
}

void CongestionController::record_sample(const DeliverySample& sample, Duration hold_time_max) {
  has_overflowed_ = detect_overflow(sample);
  if ((has_overflowed_ && time_since_saturation_ >= evidence_time) || sample.has_standing_queue) {
    record_saturation(sample);
    return;
  }
  // The first measurement of an overflow counts the losses that are not yet reported as delivered.
  if (has_overflowed_ && sample.delivered_size > 0) {
    measured_bytes_per_s_ = std::min(measured_bytes_per_s_, sample.delivered_size / to_seconds(sample.interval));
    mean_bytes_per_s_ = measured_bytes_per_s_;
  }
  saturation_time_ = {};
  time_since_saturation_ += sample.interval;
  const Duration hold_time = std::max(std::min(limit_duration_, hold_time_max), hold_time_min);
  if (time_since_saturation_ > hold_time || probe_progress_ > 0) {
    probe_progress_ += to_seconds(sample.interval) / to_seconds(hold_time);
  }
  // The bound keeps a single burst from ending the limit.
  const double bytes_per_s = std::min(sample.delivered_size / to_seconds(sample.interval), 2 * measured_bytes_per_s_);
  mean_bytes_per_s_ = std::lerp(mean_bytes_per_s_, bytes_per_s, get_weight(sample.interval, queue_drain_time));
  probe_progress_ = mean_bytes_per_s_ > excess_ratio_min * measured_bytes_per_s_ ? 1 : probe_progress_;
}

}  // namespace twinrender
