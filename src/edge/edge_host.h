#pragma once

#include "edge/work_totals.h"

namespace twinrender {

/// The measurements that only the host of an EdgeNode can take. The defaults describe unlimited resources.
class EdgeHost {
 public:
  virtual ~EdgeHost() = default;

  /// Runs on worker 0's thread.
  [[nodiscard]] virtual HostSample take_sample() const { return {}; }
  /// Returns HostSample::cpu_time. Runs on any worker's thread.
  [[nodiscard]] virtual Duration read_cpu_time() const { return {}; }
  /// Passes the worker's datagrams to the kernel, and returns how many bytes wait there. Runs on that worker's thread.
  [[nodiscard]] virtual std::uint64_t measure_send_queue(std::size_t /*worker_index*/) { return 0; }
};

}  // namespace twinrender
