#pragma once

#include "runner/node_faults.h"
#include "runner/scenario_clock.h"

namespace twinrender {

/// Imposes a CPU quota on a node as a cgroup would, but without privileges: it pauses the node for the rest of each
/// period in which it has used its quota.
class CpuLimiter {
 public:
  /// Starts to measure the node's CPU use. node and clock must outlive this object.
  CpuLimiter(NodeFaults& node, const ScenarioClock& clock);

  /// Limits the node to usage_ratio times its use since the construction. Returns at end_s, or on a stop request.
  void enforce_quota(double usage_ratio, double end_s, const std::stop_token& stop) const;

 private:
  [[nodiscard]] double read_cpu_seconds() const { return node_.get_node().process.measure_usage().cpu_seconds; }

  NodeFaults& node_;
  const ScenarioClock& clock_;
  double initial_time_s_;
  double initial_cpu_seconds_;
};

}  // namespace twinrender
