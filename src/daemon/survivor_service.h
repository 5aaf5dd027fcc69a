// Gives `twinrender recover` the data directory of a stopped logic node, on this machine or on another.
#pragma once

#include <memory>

#include "daemon/cluster_config.h"
#include "logic/consensus/log_selection.h"

namespace twinrender {

struct SurvivorReport {
  std::string cluster_name;
  SurvivorLog log;
  Tick last_tick = 0;  ///< 0 if no tick follows the log's snapshot.

  static void visit_fields(auto& self, auto& visit) { visit(self.cluster_name, self.log, self.last_tick); }
};

/// See Survivor. The node cannot start while this object exists.
class SurvivorHandle {
 public:
  virtual ~SurvivorHandle() = default;

  [[nodiscard]] virtual SurvivorReport read_report() = 0;
  [[nodiscard]] virtual std::string describe_location() const = 0;
  virtual void fence_log(const Fence& fence) = 0;
  virtual void found_incarnation(Term founding_term, const Membership& members, ClusterId configured_id) = 0;
  /// Ends serve_survivor().
  virtual void finish_recovery() {}
};

/// Prefers a serve_survivor() at the node's admin_address to its data_directory on this machine. Throws InputError if
/// there is neither, or if the node runs.
[[nodiscard]] std::unique_ptr<SurvivorHandle> open_survivor(const ClusterConfig& cluster, const LogicConfig& node);
/// Offers the node's data_directory at its admin_address. Returns the new cluster id once a recovery has finished.
[[nodiscard]] ClusterId serve_survivor(const ClusterConfig& cluster, const LogicConfig& node);

}  // namespace twinrender
