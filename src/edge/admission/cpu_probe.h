#pragma once

#include "edge/admission/resource_estimator.h"

namespace twinrender {

/// Tests whether a measured CPU supply has risen, by a short busy loop in worker 0's idle time. If it has not, the
/// process stalls once, within the clients' slack. A test with more sessions would cost all of them refreshes.
/// See journal/slow-servers.md.
class CpuProbe {
 public:
  /// session_load is the process's CPU load without the probe.
  void record_sample(const LoadSample& sample, double session_load, MeasuredSupply& supply);
  /// Returns the share of a core that the busy loop should take now.
  [[nodiscard]] double get_load() const { return load_.value_or(0); }

 private:
  /// Since the start of the current step or pause.
  Duration elapsed_time_{};
  Duration cpu_time_{};
  Duration usual_stall_time_{};
  /// Of consecutive steps.
  int failure_count_ = 0;
  int success_count_ = 0;
  /// Absent in a pause.
  std::optional<double> load_;
};

}  // namespace twinrender
