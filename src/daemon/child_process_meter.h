#pragma once

#include <sys/types.h>

#include <map>

#include "edge/renderers/renderer_driver.h"
#include "runtime/cpu_clock.h"

namespace twinrender {

/// Measures the processes that the calling thread has started, and their descendants. Only that thread uses it.
class ChildProcessMeter {
 public:
  /// Lists the processes, and reads their memory.
  void find_processes();
  /// Returns the totals. The CPU time includes processes that have exited, as far as it had been read.
  [[nodiscard]] MeasuredUsage measure_usage();

 private:
  std::map<pid_t, Duration> cpu_times_;
  MeasuredUsage usage_;
};

}  // namespace twinrender
