#include "edge/admission/cpu_probe.h"

#include <utility>

namespace twinrender {
namespace {

/// A quota with a period of 100 ms answers this excess with a stall of 9 ms.
constexpr double load_ratio = 1.1;
/// A step fails at a stall that is longer than those just before the probe, within these bounds.
constexpr Duration stall_threshold_min = 4ms;
constexpr Duration stall_threshold_max = 15ms;
/// A step must receive this much more than the supply, and raises it by half as much, since it can also spend what
/// the sessions have left of the quota's current period.
constexpr double received_ratio_min = 1.06;
constexpr double step_ratio = 1.03;
/// After this many successful steps in a row, the limit has probably ended, and all three ratios grow by this factor.
constexpr int slow_step_count = 4;
constexpr double fast_step_factor = 1.15;
constexpr Duration step_time = 300ms;
/// Each further failed step lengthens the pause by pause_time_min.
constexpr Duration pause_time_min = 500ms;
constexpr int failure_count_max = 10;

}  // namespace

void CpuProbe::record_sample(const LoadSample& sample, double session_load, MeasuredSupply& supply) {
  elapsed_time_ += sample.interval;
  cpu_time_ += sample.host.cpu_time;
  const Duration remaining_time = (load_ ? step_time : (failure_count_ + 1) * pause_time_min) - elapsed_time_;
  if (!load_) {
    usual_stall_time_ = remaining_time < step_time ? std::max(usual_stall_time_, sample.stall_time) : Duration{};
  }
  const bool has_stalled = sample.stall_time > std::clamp(usual_stall_time_, stall_threshold_min, stall_threshold_max);
  if (!has_stalled && remaining_time > Duration{}) {
    return;
  }
  const double received_load = to_seconds(std::exchange(cpu_time_, {})) / to_seconds(std::exchange(elapsed_time_, {}));
  const auto get_base_load = [&] {
    return supply.get_value() * (success_count_ < slow_step_count ? 1 : fast_step_factor);
  };
  if (std::exchange(load_, std::nullopt)) {
    if (has_stalled || received_load < received_ratio_min * get_base_load()) {
      success_count_ = 0;
      failure_count_ = std::min(failure_count_ + 1, failure_count_max);
      // On a host without other stalls, the step has confirmed the supply, which therefore does not grow with its age.
      if (!has_stalled || usual_stall_time_ <= stall_threshold_min) {
        supply.set_value(supply.get_value());
      }
      return;
    }
    supply.set_value(step_ratio * get_base_load());
    ++success_count_;
    failure_count_ = 0;
  }
  const double load = load_ratio * get_base_load() - session_load;
  // At a low load, or near the stated supply, the measured one does not limit admission.
  if (session_load < low_load_share * supply.get_value() || session_load + load > sample.host.core_count) {
    failure_count_ = success_count_ = 0;
  } else if (!has_stalled && load <= 1 - low_load_share) {
    load_ = std::max(load, 0.0);
  }
}

}  // namespace twinrender
