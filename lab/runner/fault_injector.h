#pragma once

#include <functional>
#include <set>

#include "faults/fault_targets.h"
#include "history/records.h"
#include "runner/cpu_limiter.h"
#include "runner/node_faults.h"
#include "runner/scenario_clock.h"

namespace twinrender {

/// Injects a scenario's faults into this host's nodes, each on a thread of its own. Stopping heals nothing.
class FaultInjector final : private ClusterObserver {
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
  /// By index into Scenario::faults. A record starts before the injection. See is_data_loss() for its end.
  [[nodiscard]] std::map<std::size_t, FaultRecord> get_records();
  /// Call it after stop_injection().
  [[nodiscard]] const std::vector<std::string>& get_failures() const { return failures_; }

 private:
  struct Target {
    std::string name;
    std::optional<std::uint32_t> node_id;  ///< See FaultRecord.
    std::vector<NodeFaults*> nodes;        ///< Empty if the target is on another host.
  };
  using NodeFaultsMap = std::map<std::size_t, NodeFaults>;

  void run_fault(const std::stop_token& stop, std::size_t fault_index);
  /// A stall has no record.
  void run_stalls(const std::stop_token& stop, const NodeStall& stall, NodeFaults& node, const Fault& pause);
  /// A slowdown has no record either.
  void run_slowdown(const std::stop_token& stop, std::size_t slowdown_index);
  /// limiters is empty unless the action is limit_cpu.
  void hold_fault(const std::stop_token& stop, std::size_t fault_index, const Target& target,
                  const std::map<const NodeFaults*, CpuLimiter>& limiters);
  /// Returns false if the run stops before each node has caught up or has another fault.
  [[nodiscard]] bool wait_for_catch_up(const std::stop_token& stop, const Target& target);
  /// Returns nothing if the target cannot be determined yet.
  [[nodiscard]] std::optional<Target> find_target(std::size_t fault_index);
  [[nodiscard]] std::optional<std::size_t> find_leader_index() override;
  [[nodiscard]] bool has_active_fault(std::size_t logic_index) override;
  [[nodiscard]] std::optional<std::size_t> find_overlap_site_index(bool is_source) override;
  [[nodiscard]] std::filesystem::path get_disk_copy_path(std::size_t fault_index, const NodeFaults& node) const;

  const Scenario& scenario_;
  const ScenarioClock& clock_;
  Settings settings_;
  std::vector<Fault> pauses_;  ///< One for each of Scenario::node_stalls, and then for each of its host_slowdowns.
  NodeFaultsMap logic_nodes_;
  NodeFaultsMap edges_;
  std::mutex mutex_;  ///< For the next three.
  /// A node once for each of its active faults that has a record, which stalls and stolen slices have not.
  std::multiset<const NodeFaults*> recorded_nodes_;
  std::map<std::size_t, FaultRecord> records_;
  std::vector<std::string> failures_;
  std::vector<std::jthread> threads_;
};

}  // namespace twinrender
