// The configuration file that all nodes and operator commands share. docs/configuration.md lists its keys.
// Every address is "host:port", where host is a name, an IPv4 address or an IPv6 address in brackets.
#pragma once

#include <filesystem>
#include <memory>

#include "edge/edge_settings.h"
#include "logic/consensus/consensus.h"
#include "runtime/udp_socket.h"

namespace twinrender {

struct EdgeHeartbeat;

struct NodeConfig {
  /// Where other nodes or clients reach this node: TCP for a logic node, UDP for an edge.
  std::string address;
  /// Empty to bind address.
  std::string bind_address;
  std::string admin_address;
  /// A SCHED_FIFO priority from 1 to 99 for the event loop and workers, or 0 for normal scheduling. It protects
  /// deadlines from other processes on the machine. It is off because it needs CAP_SYS_NICE and lets a saturated node
  /// starve the machine; turn it on for a node that shares its cores. See journal/node-event-loops.md.
  int realtime_priority = 0;

  [[nodiscard]] const std::string& get_bind_address() const { return bind_address.empty() ? address : bind_address; }
};

struct LogicConfig : NodeConfig {
  NodeId id = 0;
  bool is_voter = true;
  std::filesystem::path data_directory;
  std::uint64_t snapshot_interval_entry_count = ConsensusSettings{}.snapshot_interval_entry_count;
  /// The most threads that run thread-safe rules. 0 follows the cores that the process may use.
  std::size_t apply_thread_count = 0;
  /// Where the node listens for the game's backend. Empty if it does not.
  std::string backend_address;
  double timeline_retention_s = 3600;
  /// Holds an hour of the design target on each of three logic nodes. See docs/timeline.md.
  std::uint64_t timeline_memory_mib = 2048;

  [[nodiscard]] Member get_member() const { return {id, address, is_voter}; }
};

struct EdgeConfig : NodeConfig {
  /// The daemon derives site.address, token_keys, feed_node_count, feed_node_ids and preferred_feed_index.
  EdgeSettings settings;
  /// The logic nodes that may feed this edge, the preferred one first.
  std::vector<NodeId> feed_node_ids;
  UdpOptions udp;
  /// Empty for none.
  std::filesystem::path load_log_path;
  /// The drain that SIGTERM starts, and the time after which the edge exits although sessions remain.
  double drain_sessions_per_s = 100;
  double drain_timeout_s = 60;
  /// Emulated one-way delay to the logic tier. Requires ClusterConfig::is_emulation_enabled.
  double backhaul_ms = 0;
  /// The bandwidth toward the clients. 0 selects the network interface's speed.
  double egress_mbit_per_s = 0;
  /// 0 refuses browsers.
  std::size_t max_browser_connections = 1024;
  /// It comes from the edge's heartbeat, and has only the addresses, the site and the stream's format.
  bool is_discovered = false;
  /// Of a discovered edge, unless it is older than heartbeat_timeout.
  std::shared_ptr<const EdgeHeartbeat> heartbeat;
  /// Its last heartbeat announced its exit after a drain.
  bool has_drained = false;
};

struct ClusterConfig {
  std::filesystem::path keys_directory;
  /// cluster_name, or empty without that key. Nodes and commands refuse a node with another name.
  std::string name;
  /// 0 without that key. Nodes refuse the data, the peers and the feed of another cluster.
  ClusterId cluster_id = 0;
  /// Enables backhaul_ms, defect, admission = false and the fault-injection endpoints, which scenario runs need. It is
  /// off because they let an administrator's request cut a node off; turn it on in test clusters only. See
  /// journal/node-event-loops.md.
  bool is_emulation_enabled = false;
  /// The tick of a new cluster's first entry.
  Tick first_tick = 1;
  std::vector<LogicConfig> logic_nodes;
  std::vector<EdgeConfig> edges;
  /// What [edge_defaults] gives an edge, if the file has no [[edge]] table.
  EdgeSettings fleet_settings;

  /// Returns the settings of the edges, or fleet_settings if there is none.
  [[nodiscard]] std::vector<EdgeSettings> list_edge_settings() const;
  [[nodiscard]] const EdgeConfig* find_edge(std::string_view site_id) const;
  /// Both throw InputError if there is no such node.
  [[nodiscard]] const LogicConfig& get_logic_node(NodeId id) const;
  [[nodiscard]] const EdgeConfig& get_edge(std::string_view site_id) const;
  /// Returns a copy whose edges are those at the position of site_id. Throws like get_edge().
  [[nodiscard]] ClusterConfig select_site(std::string_view site_id) const;
};

/// The keys of an [[edge]] table that differ between the edges of a fleet, from flags or the environment.
struct EdgeIdentity {
  std::string site_id;
  GeoPosition position;
  std::string address;
  std::optional<std::string> bind_address;
  std::optional<std::string> admin_address;
};

/// Resolves relative paths against the file's directory. Throws InputError with the file, line and cause.
/// With own_edge, the result has that edge too.
[[nodiscard]] ClusterConfig load_cluster_config(const std::filesystem::path& path,
                                                const std::optional<EdgeIdentity>& own_edge = std::nullopt);
void write_cluster_config(const ClusterConfig& config, const std::filesystem::path& path);

}  // namespace twinrender
