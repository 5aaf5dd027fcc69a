#pragma once

#include <deque>

#include "daemon/cluster_config.h"
#include "daemon/worker_loop.h"

namespace twinrender {

/// Supplies an edge's admission with the measurements of its process and its sockets.
class HostMonitor {
 public:
  explicit HostMonitor(const EdgeConfig& config);

  /// Reads the CPU affinity and quota again. It may block, and may run on any thread.
  void reload_core_count();
  /// Returns the configured bandwidth, or else the interface's speed if it reports one.
  [[nodiscard]] std::optional<double> get_link_mbit_per_s() const { return link_mbit_per_s_; }
  /// Runs on worker 0's thread.
  [[nodiscard]] HostSample take_sample(const std::deque<WorkerLoop>& workers) const;

 private:
  std::atomic<double> core_count_;
  std::optional<double> link_mbit_per_s_;
};

}  // namespace twinrender
