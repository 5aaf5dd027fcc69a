#pragma once

#include <deque>

#include "daemon/worker_loop.h"

namespace twinrender {

/// Supplies an edge's admission with the measurements of its process and its sockets.
class HostMonitor {
 public:
  explicit HostMonitor(const Address& bind_address);

  /// Reads the CPU affinity and quota again. It may block, and may run on any thread.
  void reload_core_count();
  /// Runs on worker 0's thread.
  [[nodiscard]] HostSample take_sample(const std::deque<WorkerLoop>& workers) const;

 private:
  std::atomic<double> core_count_;
  double link_bytes_per_s_;
};

}  // namespace twinrender
