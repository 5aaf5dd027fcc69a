#include "edge/admission/link_speed_meter.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "edge/admission/health_monitor.h"

namespace twinrender {
namespace {

constexpr Duration hold_time_min = 500ms;
constexpr Duration hold_time_max = 8s;
/// After the hold time, the speed grows with the third power of the time. It has doubled after doubling_time, and
/// expires after growth_time_max.
constexpr Duration doubling_time = 1500ms;
constexpr Duration growth_time_max = 4s;
constexpr Duration retest_interval_min = 2s;
constexpr double recurrence_tolerance = 0.2;
constexpr Duration recurrence_memory = 180s;
constexpr double unlimited = std::numeric_limits<double>::infinity();

}  // namespace

void LinkSpeedMeter::record_sample(const LoadSample& sample) {
  age_ += sample.interval;
  time_since_expiry_ += sample.interval;
  if (!has_expired_ && !is_limit_recent()) {
    expire_measurement();
  }
  expired_bytes_per_s_ = is_limit_suspected() ? expired_bytes_per_s_ : 0;
  const bool was_saturated = std::exchange(is_saturated_, find_delivery_failure(sample) == SlowCause::egress);
  if (!was_saturated || !is_saturated_) {
    series_time_ = {};
    series_byte_count_ = 0;
    return;
  }
  const std::uint64_t offered_count = sample.work.sent_byte_count + sample.previous_queued_byte_count;
  series_time_ += sample.interval;
  series_byte_count_ +=
      offered_count - std::min(offered_count, sample.host.overflow_byte_count + sample.host.queued_byte_count);
  if (series_byte_count_ > 0) {
    hold_time_ = std::exchange(has_expired_, false) ? hold_time_min : std::min(hold_time_ + age_, hold_time_max);
    bytes_per_s_ = static_cast<double>(series_byte_count_) / to_seconds(series_time_);
    age_ = {};
  }
}

void LinkSpeedMeter::expire_measurement() {
  has_expired_ = true;
  expired_bytes_per_s_ = std::isinf(get_recurring_bytes_per_s()) ? std::exchange(bytes_per_s_, 0) : bytes_per_s_;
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

double LinkSpeedMeter::get_recurring_bytes_per_s() const {
  const bool is_recurring = std::abs(bytes_per_s_ - expired_bytes_per_s_) < recurrence_tolerance * expired_bytes_per_s_;
  return is_recurring && age_ < recurrence_memory ? bytes_per_s_ : unlimited;
}

double LinkSpeedMeter::get_bytes_per_s() const {
  const double age_ratio = to_seconds(std::max(age_ - hold_time_, Duration{})) / to_seconds(doubling_time);
  return has_expired_ ? unlimited : bytes_per_s_ * (1 + age_ratio * age_ratio * age_ratio);
}

}  // namespace twinrender
