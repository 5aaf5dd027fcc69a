#pragma once

#include "daemon/cluster_config.h"
#include "runner/placement.h"

namespace twinrender {

struct ClusterDirectories {
  std::filesystem::path keys_directory;
  std::filesystem::path data_directory;      ///< Holds one directory per logic node.
  std::filesystem::path load_log_directory;  ///< Holds one file per edge.
};

/// Returns the cluster that plays scenario. Logic node i has id i + 1, and edge i serves site i.
/// core_count caps the default number of an edge's workers.
[[nodiscard]] ClusterConfig create_scenario_cluster(const Scenario& scenario, std::span<const Host> hosts,
                                                    const Placement& placement, const ClusterDirectories& directories,
                                                    std::size_t core_count);

/// Throws InputError if an edge of scenario cannot start with game, as with an unknown codec or defect.
void check_scenario_edges(const Scenario& scenario, const Game& game);

/// Returns which of node_count nodes an edge prefers. Nodes take turns with short runs of consecutive edges: the
/// servers of one site then share a node's work for their cells, while those of a crowd spread over all nodes.
[[nodiscard]] std::size_t choose_feed_node_index(std::size_t edge_index, std::size_t edge_count,
                                                 std::size_t node_count);

}  // namespace twinrender
