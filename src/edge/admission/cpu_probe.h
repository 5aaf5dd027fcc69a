#pragma once

#include "edge/admission/resource_estimator.h"

namespace twinrender {

/// Tests whether a measured CPU supply has risen, by a short busy loop in worker 0's idle time. If it has not, the
/// process stalls once, within the clients' slack. A test with more sessions would cost all of them refreshes.
/// See journal/slow-servers.md.
class CpuProbe {
 public:
  /// session_load is the process's CPU load without the probe.
  void record_sample(const LoadSample& sample, double session_load, MeasuredSupply& supply) {
    remaining_time_ -= sample.interval;
    const bool has_stalled = load_ && sample.stall_time > stall_time_max;
    if (has_stalled || std::isinf(supply.get_value())) {
      supply.set_value(supply.get_value());
      remaining_time_ = retry_interval;
      load_.reset();
    } else if (remaining_time_ <= Duration{}) {
      if (load_) {
        // At a low load, the supply no longer limits admission.
        const bool is_load_low = session_load < low_load_share * supply.get_value();
        supply.set_value(is_load_low ? std::numeric_limits<double>::infinity() : step_ratio * supply.get_value());
      }
      remaining_time_ = step_time;
      load_ = std::isinf(supply.get_value()) ? 0 : std::clamp(load_ratio * supply.get_value() - session_load, 0.0, 1.0);
    }
  }

  /// Returns the share of a core that the busy loop should take now.
  [[nodiscard]] double get_load() const { return load_.value_or(0); }

 private:
  /// A quota with a period of 100 ms answers this excess with a stall of 9 ms.
  static constexpr double load_ratio = 1.1;
  /// A step without a stall raises the supply by less than it has tested, since a short stall goes unnoticed.
  static constexpr double step_ratio = 1.03;
  static constexpr Duration stall_time_max = 5ms;
  /// Contains a whole period of such a quota.
  static constexpr Duration step_time = 200ms;
  static constexpr Duration retry_interval = 2s;

  Duration remaining_time_ = retry_interval;
  /// Absent between probes.
  std::optional<double> load_;
};

}  // namespace twinrender
