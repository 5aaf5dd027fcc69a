// The meaning of a scenario's faults, for the runner and the simulator alike.
#pragma once

#include "scenario/scenario.h"

namespace twinrender {

/// The state of a running cluster that decides which nodes a fault's role names.
class ClusterObserver {
 public:
  virtual ~ClusterObserver() = default;

  [[nodiscard]] virtual std::optional<std::size_t> find_leader_index() = 0;
  [[nodiscard]] virtual bool has_active_fault(std::size_t logic_index) = 0;
  /// Returns the source or the destination site of an overlap in progress.
  [[nodiscard]] virtual std::optional<std::size_t> find_overlap_site_index(bool is_source) = 0;
};

struct ResolvedTarget {
  /// The target of the fault record.
  std::string name;
  std::vector<std::size_t> logic_indexes;
  std::optional<std::size_t> site_index;
  std::optional<std::uint32_t> node_id;  ///< See FaultRecord.
};

/// Returns the nodes that scenario.faults[fault_index] affects if it starts now, or nothing if no node has its role.
[[nodiscard]] std::optional<ResolvedTarget> resolve_fault_target(const Scenario& scenario, std::size_t fault_index,
                                                                 ClusterObserver& cluster);

/// Returns the target of a fault record. A learner is not "logic:N", since its failure costs no quorum.
[[nodiscard]] std::string format_logic_target(const Scenario& scenario, std::size_t logic_index);
[[nodiscard]] std::string format_edge_target(const Scenario& scenario, std::size_t site_index);

/// FaultAction::limit_cpu measures the use of this interval before at_s, and then renews the quota once per period, as
/// Linux does by default.
inline constexpr Duration cpu_measurement_interval = 1s;
inline constexpr Duration cpu_quota_period = 100ms;

/// Returns the start of each pause of stall within the scenario.
[[nodiscard]] std::vector<double> list_stall_times_s(const NodeStall& stall, const Scenario& scenario);

/// Returns the time of the copy that FaultAction::restart_old_disk restores.
[[nodiscard]] inline double get_disk_copy_time_s(const Fault& fault) {
  return fault.at_s / 2;
}

}  // namespace twinrender
