#include "edge/admission/frame_rate_limiter.h"

namespace twinrender {
namespace {

/// The weights of one sample in the moving average.
constexpr double failing_sample_weight = 0.5;
constexpr double sample_weight = 0.05;
constexpr double hysteresis_share = 0.02;
/// A limited instance renders every second tick, or if that is not enough for all, up to every sixth.
constexpr int tick_step_max = 6;

}  // namespace

FrameRateLimit FrameRateLimiter::compute_limit(std::size_t instance_count, double capacity, bool is_failing) {
  const auto demand = static_cast<double>(instance_count);
  if (!mean_capacity_ && (!is_failing || capacity >= demand)) {
    return {};
  }
  mean_capacity_ =
      std::lerp(mean_capacity_.value_or(capacity), capacity, is_failing ? failing_sample_weight : sample_weight);
  if (*mean_capacity_ >= demand) {
    *this = {};
    return {};
  }
  if (std::abs(*mean_capacity_ - applied_capacity_) > hysteresis_share * applied_capacity_) {
    applied_capacity_ = *mean_capacity_;
  }
  const int tick_step =
      std::clamp(static_cast<int>(std::ceil(demand / std::max(applied_capacity_, 1.0))), 2, tick_step_max);
  const double limited_count = std::ceil((demand - applied_capacity_) * tick_step / (tick_step - 1));
  return {static_cast<std::size_t>(std::clamp(limited_count, 0.0, demand)),
          static_cast<std::uint8_t>(ticks_per_second / tick_step)};
}

}  // namespace twinrender
