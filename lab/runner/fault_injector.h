#pragma once

#include <functional>

#include "history/records.h"
#include "runner/node_faults.h"
#include "runner/scenario_clock.h"

namespace twinrender {

/// Returns the target of a fault record. A learner is not "logic:N", since its failure costs no quorum.
[[nodiscard]] std::string format_logic_target(const Scenario& scenario, std::size_t logic_index);
[[nodiscard]] std::string format_edge_target(const Scenario& scenario, std::size_t site_index);

/// Injects a scenario's faults into this host's nodes, each on a thread of its own. Stopping heals nothing.
class FaultInjector {
 public:
  struct Settings {
    /// Holds the copies for restart_old_disk, on the file system of the data directories.
    std::filesystem::path disk_copy_directory;
    /// Faults before this time are skipped.
    double first_time_s = 0;
    /// Decides whether this host looks for the overlap of a fault, which exactly one host must do.
    std::function<bool(std::size_t fault_index)> should_find_overlap;
  };

  /// scenario, cluster and clock must outlive the injector.
  FaultInjector(const Scenario& scenario, const LocalCluster& cluster, const ScenarioClock& clock, Settings settings);

  /// Returns once every thread has ended.
  void stop_injection() { threads_.clear(); }
  /// By index into Scenario::faults. A record starts before the injection and ends at the healing.
  [[nodiscard]] std::map<std::size_t, FaultRecord> get_records();
  /// Call it after stop_injection().
  [[nodiscard]] const std::vector<std::string>& get_failures() const { return failures_; }

 private:
  struct Target {
    std::string name;
    std::vector<NodeFaults*> nodes;  ///< Empty if the target is on another host.
  };
  using NodeFaultsMap = std::map<std::size_t, NodeFaults>;

  void run_fault(const std::stop_token& stop, std::size_t fault_index);
  void hold_fault(const std::stop_token& stop, std::size_t fault_index, const Target& target);
  /// Returns the end of the fault record of a voter, once it has caught up. See get_voter_fault_end_us().
  [[nodiscard]] std::int64_t wait_for_rejoin(const std::stop_token& stop, const NodeFaults& node, std::int64_t heal_us);
  /// Each returns nothing if the target cannot be determined yet.
  [[nodiscard]] std::optional<Target> find_target(std::size_t fault_index);
  [[nodiscard]] std::optional<Target> find_voter(std::size_t fault_index);
  [[nodiscard]] std::optional<Target> find_overlap(std::size_t fault_index);
  [[nodiscard]] std::optional<std::size_t> find_leader_index();
  [[nodiscard]] std::filesystem::path get_disk_copy_path(std::size_t fault_index, const NodeFaults& node) const;

  const Scenario& scenario_;
  const ScenarioClock& clock_;
  Settings settings_;
  NodeFaultsMap logic_nodes_;
  NodeFaultsMap edges_;
  std::mutex mutex_;  ///< For records_, logic_onsets_ and failures_.
  std::map<std::size_t, FaultRecord> records_;
  /// The start time and the local nodes of each voter fault so far, those of other hosts included.
  std::vector<std::pair<std::int64_t, std::vector<NodeFaults*>>> logic_onsets_;
  std::vector<std::string> failures_;
  std::vector<std::jthread> threads_;
};

}  // namespace twinrender
