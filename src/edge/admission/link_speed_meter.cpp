#include "edge/admission/link_speed_meter.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "edge/admission/delivery_failure.h"

namespace twinrender {
namespace {

constexpr Duration hold_time_min = 500ms;
constexpr Duration hold_time_max = 8s;
/// After the hold time, the speed grows with the third power of the time. It has doubled after doubling_time, and
/// expires after growth_time_max.
constexpr Duration doubling_time = 1500ms;
constexpr Duration growth_time_max = 4s;
constexpr Duration retest_interval_min = 2s;
/// Speeds that differ by less than this share stem from the same limit.
constexpr double speed_tolerance = 0.2;
constexpr Duration recurrence_memory = 180s;
/// Outlasts the burst that a shaper's token bucket allows.
constexpr Duration excess_time_min = 200ms;
constexpr double backlog_time_share_min = 0.9;
constexpr Duration standing_queue_time = 8ms;

/// A link is full before frames are late if a worker has waited for it at nearly every poll.
bool is_link_saturated(const LoadSample& sample) {
  return find_delivery_failure(sample) == SlowCause::egress ||
         std::ranges::any_of(sample.worker_work, [&](const WorkTotals& work) {
           return work.link_wait_time > backlog_time_share_min * sample.interval;
         });
}

/// True if the link has carried about bytes_per_s from a queue that outlasted sample. That makes no frame late yet.
bool is_speed_confirmed(const LoadSample& sample, double carried_bytes_per_s, double bytes_per_s) {
  const auto queued_count =
      static_cast<double>(std::min(sample.previous_queued_byte_count, sample.host.queued_byte_count));
  return queued_count > bytes_per_s * to_seconds(standing_queue_time) &&
         std::abs(carried_bytes_per_s - bytes_per_s) < speed_tolerance / 2 * bytes_per_s;
}

}  // namespace

void LinkSpeedMeter::record_sample(const LoadSample& sample) {
  age_ += sample.interval;
  time_since_expiry_ += sample.interval;
  const bool was_saturated = std::exchange(is_saturated_, is_link_saturated(sample));
  const std::uint64_t offered_count = sample.work.sent_byte_count + sample.previous_queued_byte_count;
  const std::uint64_t carried_count =
      offered_count - std::min(offered_count, sample.host.overflow_byte_count + sample.host.queued_byte_count);
  const double carried_bytes_per_s = static_cast<double>(carried_count) / to_seconds(sample.interval);
  const bool has_excess = carried_bytes_per_s > (1 + speed_tolerance) * bytes_per_s_;
  excess_time_ = has_excess && !is_saturated_ ? excess_time_ + sample.interval : Duration{};
  if (excess_time_ >= excess_time_min) {
    bytes_per_s_ = unlimited;
  }
  if (!has_expired_ && (!is_limit_recent() || std::isinf(bytes_per_s_))) {
    expire_measurement();
  }
  const bool is_in_series = was_saturated && is_saturated_;
  series_time_ = is_in_series ? series_time_ + sample.interval : Duration{};
  series_byte_count_ = is_in_series ? series_byte_count_ + carried_count : 0;
  if (series_byte_count_ > 0) {
    record_measurement(static_cast<double>(series_byte_count_) / to_seconds(series_time_));
  } else if (is_speed_confirmed(sample, carried_bytes_per_s, get_suspected_bytes_per_s())) {
    record_measurement(bytes_per_s_);
  }
}

void LinkSpeedMeter::record_measurement(double bytes_per_s) {
  if (std::exchange(has_expired_, false)) {
    expired_bytes_per_s_ = get_suspected_bytes_per_s();
    hold_time_ = hold_time_min;
  } else {
    hold_time_ = std::min(hold_time_ + age_, hold_time_max);
  }
  bytes_per_s_ = bytes_per_s;
  age_ = {};
}

void LinkSpeedMeter::expire_measurement() {
  has_expired_ = true;
  time_since_expiry_ = {};
}

bool LinkSpeedMeter::try_discard_measurement() {
  if (has_expired_ || age_ < hold_time_min || time_since_expiry_ < retest_interval_min) {
    return false;
  }
  expire_measurement();
  return true;
}

bool LinkSpeedMeter::is_limit_recent() const {
  return age_ < hold_time_ + growth_time_max;
}

bool LinkSpeedMeter::is_limit_lasting() const {
  return !has_expired_ && (hold_time_ == hold_time_max || std::isfinite(get_recurring_bytes_per_s()));
}

double LinkSpeedMeter::get_suspected_bytes_per_s() const {
  return is_limit_suspected() ? bytes_per_s_ : unlimited;
}

double LinkSpeedMeter::get_recurring_bytes_per_s() const {
  const bool is_recurring = std::isfinite(expired_bytes_per_s_) &&
                            std::abs(bytes_per_s_ - expired_bytes_per_s_) < speed_tolerance * expired_bytes_per_s_;
  return is_recurring && age_ < recurrence_memory ? bytes_per_s_ : unlimited;
}

double LinkSpeedMeter::get_bytes_per_s() const {
  const double age_ratio = to_seconds(std::max(age_ - hold_time_, Duration{})) / to_seconds(doubling_time);
  return has_expired_ ? unlimited : bytes_per_s_ * (1 + age_ratio * age_ratio * age_ratio);
}

}  // namespace twinrender
