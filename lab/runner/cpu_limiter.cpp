#include "runner/cpu_limiter.h"

#include "faults/fault_targets.h"

namespace twinrender {
namespace {

constexpr double quota_check_interval_s = 0.001;

}  // namespace

CpuLimiter::CpuLimiter(NodeFaults& node, const ScenarioClock& clock)
    : node_(node), clock_(clock), initial_time_s_(clock.get_time_s()), initial_cpu_seconds_(read_cpu_seconds()) {}

void CpuLimiter::enforce_quota(double usage_ratio, double end_s, const std::stop_token& stop) const {
  const double period_s = to_seconds(cpu_quota_period);
  double period_end_s = clock_.get_time_s();
  double cpu_limit_s = read_cpu_seconds();
  const double quota_s =
      usage_ratio * period_s * (cpu_limit_s - initial_cpu_seconds_) / (period_end_s - initial_time_s_);
  const Fault pause{.action = FaultAction::pause};
  while (period_end_s < end_s && !stop.stop_requested()) {
    period_end_s = std::min(period_end_s + period_s, end_s);
    // An overrun is deducted from the next period, and unused time is lost.
    cpu_limit_s = std::min(cpu_limit_s, read_cpu_seconds()) + quota_s;
    while (read_cpu_seconds() < cpu_limit_s && clock_.get_time_s() < period_end_s &&
           clock_.sleep_until(clock_.get_time_s() + quota_check_interval_s, stop)) {
    }
    if (clock_.get_time_s() < period_end_s) {
      node_.begin_fault(pause);
      std::ignore = clock_.sleep_until(period_end_s, stop);
      node_.end_fault(pause, {});
    }
  }
}

}  // namespace twinrender
