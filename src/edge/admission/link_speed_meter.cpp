#include "edge/admission/link_speed_meter.h"

#include <utility>

#include "edge/admission/health_monitor.h"

namespace twinrender {
namespace {

/// A speed below this share of the preceding load suggests a temporary outage, and doubles at outage_doubling_age.
constexpr double outage_load_share = 0.8;
constexpr Duration outage_doubling_age = 2s;

}  // namespace

void LinkSpeedMeter::record_sample(const LoadSample& sample, double previous_bytes_per_s) {
  age_ += sample.interval;
  const bool was_saturated = std::exchange(is_saturated_, find_delivery_failure(sample) == SlowCause::egress);
  if (!was_saturated || !is_saturated_) {
    series_time_ = {};
    series_byte_count_ = 0;
    bytes_per_s_before_series_ = previous_bytes_per_s;
    return;
  }
  const std::uint64_t offered_count = sample.work.sent_byte_count + sample.previous_queued_byte_count;
  series_time_ += sample.interval;
  series_byte_count_ +=
      offered_count - std::min(offered_count, sample.host.overflow_byte_count + sample.host.queued_byte_count);
  if (series_byte_count_ > 0) {
    bytes_per_s_ = static_cast<double>(series_byte_count_) / to_seconds(series_time_);
    age_ = {};
    doubling_age_ =
        bytes_per_s_ < outage_load_share * bytes_per_s_before_series_ ? outage_doubling_age : default_doubling_age;
  }
}

double LinkSpeedMeter::get_bytes_per_s() const {
  const double age_ratio = to_seconds(age_) / to_seconds(doubling_age_);
  return bytes_per_s_ * (1 + age_ratio * age_ratio * age_ratio);
}

}  // namespace twinrender
