#include "edge/admission/cpu_pacer.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace twinrender {
namespace {

/// The bucket holds the quota of this time, which is therefore the longest stall. Half of it bounds the debt, so that a
/// burst of other work, such as a snapshot, delays frames by no more.
constexpr Duration burst_time = tick_period;

}  // namespace

std::size_t CpuPacer::count_allowed_frames(TimePoint now, const EdgeHost& host) {
  const double load_max = load_max_;
  const double frame_cost_s = frame_cost_s_;
  if (std::isinf(load_max) || frame_cost_s <= 0) {
    return std::numeric_limits<std::size_t>::max();
  }
  const std::scoped_lock lock(mutex_);
  const Duration cpu_time = host.read_cpu_time();
  balance_s_ += load_max * to_seconds(now - std::exchange(time_, now)) -
                to_seconds(cpu_time - std::exchange(cpu_time_, cpu_time));
  const double balance_max_s = load_max * to_seconds(burst_time);
  balance_s_ = std::clamp(balance_s_, -balance_max_s / 2 - frame_cost_s, balance_max_s);
  return static_cast<std::size_t>(std::ceil(std::max(balance_s_, 0.0) / frame_cost_s));
}

}  // namespace twinrender
