#include "edge/admission/frame_rate_limiter.h"

namespace twinrender {
namespace {

/// A client starts its handover within about 800 ms of the request, if another server has room.
constexpr Duration shedding_timeout = 1200ms;
constexpr double leaving_share_min = 0.25;
/// The weights of one sample in the moving average.
constexpr double fast_sample_weight = 0.5;
constexpr double sample_weight = 0.05;
/// A capacity that exceeds the applied one by this ratio for this long is no noise, so the average follows it fast.
constexpr double surplus_ratio = 1.15;
constexpr Duration surplus_time_min = 700ms;
/// Up to this long after a limit has ended, it returns without another attempt to shed.
constexpr Duration unlimited_time_max = 3s;
constexpr double hysteresis_share = 0.02;
/// A limited instance renders every second tick, or if that is not enough, up to every sixth.
constexpr int tick_step_max = 6;
/// Up to this step, a longer one is preferred to limiting more than limited_share_max of the instances.
constexpr int preferred_tick_step_max = 4;
constexpr double limited_share_max = 0.75;
constexpr double step_hysteresis_share = 0.05;

}  // namespace

FrameRateLimit FrameRateLimiter::compute_limit(Duration interval, const SiteDemand& site) {
  const auto demand = static_cast<double>(site.instance_count);
  if (!mean_capacity_) {
    const bool is_blocked = static_cast<double>(site.leaving_count) < leaving_share_min * (demand - site.capacity);
    blocked_time_ = std::clamp(blocked_time_ + (is_blocked ? interval : -interval), Duration{}, shedding_timeout);
    if (blocked_time_ < shedding_timeout || !site.is_failing) {
      return {};
    }
  }
  surplus_time_ = site.capacity > surplus_ratio * applied_capacity_ ? surplus_time_ + interval : Duration{};
  mean_capacity_ = std::lerp(mean_capacity_.value_or(site.capacity), site.capacity,
                             site.is_failing || surplus_time_ >= surplus_time_min ? fast_sample_weight : sample_weight);
  if (*mean_capacity_ >= demand) {
    mean_capacity_ = std::min(*mean_capacity_, surplus_ratio * demand);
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
  const auto count_limited = [&](int step) { return std::ceil((demand - applied_capacity_) * step / (step - 1)); };
  int tick_step = 2;
  for (; tick_step < tick_step_max; ++tick_step) {
    const double share_max = (tick_step < preferred_tick_step_max ? limited_share_max : 1) -
                             (tick_step < tick_step_ ? step_hysteresis_share : 0);
    if (count_limited(tick_step) <= share_max * demand) {
      break;
    }
  }
  tick_step_ = tick_step;
  return {static_cast<std::size_t>(std::clamp(count_limited(tick_step), 0.0, demand)),
          static_cast<std::uint8_t>(ticks_per_second / tick_step)};
}

}  // namespace twinrender
