#include "edge/admission/frame_rate_limiter.h"

#include <algorithm>
#include <array>
#include <cmath>

namespace twinrender {
namespace {

/// The weights of one sample in the moving average. It stays near the low end of a fluctuating capacity, since a
/// backlog makes frames costlier and thus outlasts its cause.
constexpr double failing_sample_weight = 0.5;
constexpr double falling_sample_weight = 0.1;
constexpr double rising_sample_weight = 0.01;
/// A capacity that exceeds the applied one by this ratio for this long is no noise, so the average rises by
/// surplus_rise_per_s times the demand. It does not jump, since a shared core looks empty until it is saturated.
constexpr double surplus_ratio = 1.4;
constexpr Duration surplus_time_min = 700ms;
constexpr double surplus_rise_per_s = 0.6;
/// Up to this long after a limit has ended, it returns without waiting for a lasting overload.
constexpr Duration unlimited_time_max = 3s;
constexpr double hysteresis_share = 0.02;
/// The divisors of ticks_per_second, whose frames are evenly spaced, down to the least rate that a client requests.
constexpr std::array<std::uint8_t, 8> frame_rates{30, 20, 15, 12, 10, 6, 5, 4};
/// Lower rates are preferred to leaving less than this share of the instances at the full rate.
constexpr double unlimited_share_min = 1.0 / 3;
/// That preference takes at most unlimited_capacity_share_max of the capacity, but all of it for protected_share of the
/// instances.
constexpr double protected_share = 0.25;
constexpr double unlimited_capacity_share_max = 0.7;

/// Shares frames_per_s among instance_count instances, at two adjacent frame_rates.
FrameRateLimit distribute_frames(double frames_per_s, std::size_t instance_count) {
  const auto count = static_cast<double>(instance_count);
  std::size_t index = 0;
  while (index + 2 < frame_rates.size() && count * frame_rates[index + 1] >= frames_per_s) {
    ++index;
  }
  const double lower_rate_count =
      std::ceil((count * frame_rates[index] - frames_per_s) / (frame_rates[index] - frame_rates[index + 1]));
  return {instance_count, frame_rates[index], static_cast<std::size_t>(std::clamp(lower_rate_count, 0.0, count)),
          frame_rates[index + 1]};
}

}  // namespace

FrameRateLimit FrameRateLimiter::compute_limit(Duration interval, const SiteDemand& site) {
  const auto demand = static_cast<double>(site.instance_count);
  const bool should_start = site.is_overload_lasting && site.is_failing && site.capacity < demand;
  if (!mean_capacity_ && !should_start) {
    return {};
  }
  // Each rise lowers the cost per frame, which reveals more capacity.
  const double ratio = surplus_time_ >= surplus_time_min ? 1 : surplus_ratio;
  const bool has_surplus = !site.is_failing && site.capacity > std::min(ratio * applied_capacity_, demand);
  surplus_time_ = has_surplus ? surplus_time_ + interval : Duration{};
  const double mean = mean_capacity_.value_or(site.capacity);
  const double falling_weight = site.is_failing ? failing_sample_weight : falling_sample_weight;
  mean_capacity_ = surplus_time_ >= surplus_time_min
                       ? std::min(mean + surplus_rise_per_s * demand * to_seconds(interval), site.capacity)
                       : std::lerp(mean, site.capacity, site.capacity < mean ? falling_weight : rising_sample_weight);
  if (*mean_capacity_ >= demand) {
    mean_capacity_ = std::min(*mean_capacity_, (1 + hysteresis_share) * demand);
    applied_capacity_ = demand;
    unlimited_time_ += interval;
    if (unlimited_time_ > unlimited_time_max) {
      *this = {};
    }
    return {};
  }
  unlimited_time_ = {};
  if (std::abs(*mean_capacity_ - applied_capacity_) > hysteresis_share * applied_capacity_) {
    applied_capacity_ = *mean_capacity_;
  }
  const double unlimited_count_max =
      (applied_capacity_ * ticks_per_second - demand * frame_rates.back()) / (ticks_per_second - frame_rates.back());
  const double unlimited_count_min =
      site.is_overadmitted
          ? std::max(unlimited_count_max, 0.0)
          : std::clamp(unlimited_capacity_share_max * applied_capacity_,
                       std::min(protected_share * demand, applied_capacity_), unlimited_share_min * demand);
  const double unlimited_count =
      std::floor(std::min(std::max(2 * applied_capacity_ - demand, unlimited_count_min), demand));
  return distribute_frames((applied_capacity_ - unlimited_count) * ticks_per_second,
                           site.instance_count - static_cast<std::size_t>(unlimited_count));
}

}  // namespace twinrender
