#pragma once

#include <atomic>
#include <list>

#include "runner/local_cluster.h"
#include "scenario/scenario.h"

namespace twinrender {

/// The faults that are active on one node. They may overlap: the node runs once no fault keeps it down, and a new
/// process gets the faults that remain. Thread-safe. A function throws if it cannot bring the node into that state.
class NodeFaults {
 public:
  explicit NodeFaults(SupervisedNode& node) : node_(node) {}

  /// For FaultAction::restart it only sends SIGTERM. fault must outlive this object.
  void begin_fault(const Fault& fault);
  /// Restores old_disk_directory for FaultAction::restart_old_disk.
  void end_fault(const Fault& fault, const std::filesystem::path& old_disk_directory);
  /// Pauses the node while it copies, so that the copy is what a crash at one instant would leave.
  void copy_disk(const std::filesystem::path& destination_directory);

  /// Returns nothing for a node with a fault, which may never answer.
  template <typename Status>
  [[nodiscard]] std::optional<Status> find_status(Status (AdminClient::*get_status)() const) const {
    return has_active_fault_ ? std::nullopt : node_.find_status(get_status);
  }
  [[nodiscard]] bool has_active_fault() const { return has_active_fault_; }
  [[nodiscard]] SupervisedNode& get_node() const { return node_; }

 private:
  struct AdminState {
    bool is_isolated = false;
    bool is_draining = false;
    double feed_kbit_per_s = 0;
  };

  [[nodiscard]] bool has_action(FaultAction action) const;
  void kill_node();
  void apply_active_faults();
  void apply_admin_state();

  SupervisedNode& node_;
  std::mutex mutex_;
  std::list<const Fault*> active_faults_;
  std::atomic<bool> has_active_fault_ = false;
  AdminState applied_state_;
};

}  // namespace twinrender
