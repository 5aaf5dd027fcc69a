#include "edge/admission/cpu_pacer.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace twinrender {
namespace {

/// The bucket holds the quota of burst_time. It forgives a debt beyond that of debt_time, so that other work, such as a
/// snapshot, delays frames by no more. Their sum bounds the stall at the start of an overload.
constexpr Duration burst_time = 9ms;
constexpr Duration debt_time = 4ms;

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
  balance_s_ =
      std::clamp(balance_s_, -load_max * to_seconds(debt_time) - frame_cost_s, load_max * to_seconds(burst_time));
  return static_cast<std::size_t>(std::ceil(std::max(balance_s_, 0.0) / frame_cost_s));
}

}  // namespace twinrender
