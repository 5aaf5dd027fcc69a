#include "loadgen/player_limiter.h"

namespace twinrender {
namespace {

constexpr Duration standing_lag_max = 10ms;
/// A suspended player may break the promise of a frame within 2 s, so a limit starts only if the lag has lasted this
/// long and is too large for any player to be served.
constexpr Duration tolerated_overload_time = 1500ms;
constexpr double decrease_factor = 0.9;
constexpr double increase_factor_max = 1.1;
constexpr double target_busy_share = 0.92;

}  // namespace

bool PlayerLimiter::record_pass(TimePoint now, Duration busy_time, Duration lag, std::size_t player_count) {
  lag_min_ = std::min(lag_min_, lag);
  busy_time_ += busy_time;
  pass_time_max_ = std::max(pass_time_max_, busy_time);
  const Duration elapsed_time = now - start_time_;
  if (elapsed_time < interval) {
    return false;
  }
  const auto played_count = static_cast<double>(std::min(limit_.value_or(player_count), player_count));
  const double busy_share = to_seconds(busy_time_) / to_seconds(elapsed_time);
  // Neither a single stall nor the catching up after it is overload.
  const bool is_catching_up = pass_time_max_ > elapsed_time / 2 || start_lag_ - lag > elapsed_time / 10;
  overload_time_ = lag_min_ > standing_lag_max ? overload_time_ + elapsed_time : Duration{};
  if (overload_time_ > (limit_ ? Duration{} : tolerated_overload_time) && !is_catching_up &&
      (limit_ || lag_min_ > host_lag_max)) {
    limit_ = static_cast<std::size_t>(played_count * decrease_factor);
  } else if (limit_ && busy_share < target_busy_share) {
    const double factor = std::min(1 + (target_busy_share - busy_share) / 2, increase_factor_max);
    limit_ = *limit_ < player_count ? std::optional(static_cast<std::size_t>(played_count * factor) + 1) : std::nullopt;
  }
  start_time_ = now;
  start_lag_ = lag_min_ = lag;
  busy_time_ = pass_time_max_ = {};
  return true;
}

}  // namespace twinrender
