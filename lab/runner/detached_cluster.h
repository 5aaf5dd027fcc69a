#pragma once

#include "runner/local_cluster.h"
#include "scenario/scenario.h"

namespace twinrender {

/// A cluster on this machine whose configuration, keys, data and logs lie in one directory, and whose nodes outlive
/// this process.
class DetachedCluster {
 public:
  explicit DetachedCluster(const std::filesystem::path& directory) : directory_(absolute(directory)) {}

  [[nodiscard]] std::filesystem::path get_config_path() const { return directory_ / "cluster.toml"; }

  /// Writes the configuration of scenario's sites and logic nodes. address is an IP address without brackets or port.
  void create_config(const Scenario& scenario, const std::string& address) const;

  /// Starts the configured nodes that do not run, and returns their names. program is a twinrender executable.
  [[nodiscard]] std::vector<std::string> start_nodes(const ClusterConfig& config,
                                                     const std::filesystem::path& program) const;
  /// Returns the logic nodes that run but are not members. Throws if a node exits, or after timeout.
  [[nodiscard]] std::vector<NodeId> wait_until_ready(const ClusterConfig& config, Duration timeout) const;

  /// Stops the named node, or else every node, also one whose table has been deleted. Returns how many were running.
  /// Throws InputError if no such node has ever been started.
  [[nodiscard]] std::size_t stop_nodes(const std::optional<std::string>& name) const;

 private:
  [[nodiscard]] std::filesystem::path get_lock_path(const std::string& name) const;
  [[nodiscard]] std::filesystem::path get_log_path(const std::string& name) const;
  /// It exists once the cluster has had a leader. From then on, empty data directories mean data loss.
  [[nodiscard]] std::filesystem::path get_bootstrap_marker_path() const { return directory_ / "bootstrapped"; }

  std::filesystem::path directory_;
};

}  // namespace twinrender
