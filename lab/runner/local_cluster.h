#pragma once

#include <map>

#include "daemon/admin_client.h"
#include "daemon/cluster_config.h"
#include "runner/supervised_process.h"

namespace twinrender {

struct NodeCommand {
  std::string name;  ///< Usable in a file name.
  std::vector<std::string> subcommand;
  std::string identity_argument;

  [[nodiscard]] std::vector<std::string> get_arguments(const std::filesystem::path& program,
                                                       const std::filesystem::path& config_path) const {
    std::vector<std::string> arguments{program, identity_argument, "--config", config_path};
    arguments.insert(arguments.begin() + 1, subcommand.begin(), subcommand.end());
    return arguments;
  }
};

[[nodiscard]] NodeCommand get_node_command(const LogicConfig& node);
[[nodiscard]] NodeCommand get_node_command(const EdgeConfig& node);

struct SupervisedNode {
  SupervisedProcess process;
  AdminClient admin;
  std::filesystem::path data_directory;  ///< Empty for an edge.

  /// Returns nothing if the node does not answer.
  template <typename Status>
  [[nodiscard]] std::optional<Status> find_status(Status (AdminClient::*get_status)() const) const {
    try {
      return (admin.*get_status)();
    } catch (const AdminError&) {
      return std::nullopt;
    }
  }
};

/// Runs nodes of one cluster as processes on this machine. The destructor kills them.
class LocalCluster {
 public:
  /// Keyed by the index into ClusterConfig::logic_nodes or ClusterConfig::edges.
  using NodeMap = std::map<std::size_t, std::unique_ptr<SupervisedNode>>;

  /// config is the content of config_path. program is a twinrender executable.
  LocalCluster(std::filesystem::path program, ClusterConfig config, std::filesystem::path config_path,
               std::filesystem::path log_directory);

  /// Replaces the subcommand `logic` of the nodes that start later by these arguments.
  void set_logic_subcommand(std::vector<std::string> arguments) { logic_subcommand_ = std::move(arguments); }
  /// Set should_bootstrap for a new cluster only. Restarts through SupervisedNode::process never bootstrap.
  void start_logic_node(std::size_t logic_index, bool should_bootstrap);
  void start_edge(std::size_t edge_index);

  /// Returns a node that has not yet been seen ready, or null.
  [[nodiscard]] const SupervisedProcess* find_unready_node();
  /// Returns the nodes that exited by themselves since the last call.
  [[nodiscard]] std::vector<ProcessFailure> take_failures();
  /// Sums over the nodes, so peak_rss_bytes is the sum of their peaks.
  [[nodiscard]] static ProcessUsage measure_usage(const NodeMap& nodes);

  [[nodiscard]] const NodeMap& get_logic_nodes() const { return logic_nodes_; }
  [[nodiscard]] const NodeMap& get_edges() const { return edges_; }

 private:
  std::unique_ptr<SupervisedNode> create_node(const NodeCommand& command, const NodeConfig& node_config);

  std::filesystem::path program_;
  ClusterConfig config_;
  std::filesystem::path config_path_;
  std::filesystem::path log_directory_;
  std::string admin_secret_;
  std::vector<std::string> logic_subcommand_{"logic"};
  NodeMap logic_nodes_;
  NodeMap edges_;
  std::vector<SupervisedNode*> nodes_;  ///< In starting order.
  std::size_t ready_count_ = 0;
};

}  // namespace twinrender
