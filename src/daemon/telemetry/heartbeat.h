// Converts between an edge's status and its heartbeat.
#pragma once

#include "daemon/cluster_config.h"
#include "daemon/node_status.h"
#include "protocol/telemetry_messages.h"

namespace twinrender {

inline constexpr Duration heartbeat_interval = 500ms;
/// An edge whose last heartbeat is older has failed, or has lost the logic tier.
inline constexpr Duration heartbeat_timeout = 5 * heartbeat_interval / 2;

/// A wildcard names no machine, so the host of site_address replaces it.
[[nodiscard]] std::string get_advertised_admin_address(const EdgeConfig& config, Address site_address);
[[nodiscard]] EdgeHeartbeat create_heartbeat(const EdgeConfig& config, const EdgeStatus& status);
/// The fields that a heartbeat lacks keep their defaults, in both.
[[nodiscard]] EdgeStatus convert_to_status(const EdgeHeartbeat& heartbeat);
[[nodiscard]] EdgeConfig convert_to_config(const EdgeHeartbeat& heartbeat);

/// The newest heartbeat of each edge, by site id.
using Heartbeats = std::map<std::string, StoredHeartbeat>;
void merge_heartbeats(const HeartbeatReply& reply, Heartbeats& heartbeats);
/// True if the edge still sends heartbeats, or is in directory, which is in ascending id order.
[[nodiscard]] bool is_discoverable(const StoredHeartbeat& stored, const SiteList& directory);
/// Appends the discoverable edges that config lacks, and sets EdgeConfig::has_drained of the others.
void add_discovered_edges(const Heartbeats& heartbeats, const SiteList& directory, ClusterConfig& config);

}  // namespace twinrender
