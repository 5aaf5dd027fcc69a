// What a node's admin API reports.
#pragma once

#include <algorithm>

#include "edge/edge_node.h"
#include "gateway/gateway_statistics.h"
#include "logic/logic_node.h"

namespace twinrender {

/// Of the recent entries that a node sealed as leader.
struct CommitLatency {
  std::uint64_t sample_count = 0;
  Duration p50{};
  Duration p99{};
  Duration p999{};
  Duration max{};
};

/// See node_conditions.h.
struct NodeCondition {
  std::string code;
  std::string message;
  /// The node cannot serve while it lasts.
  bool is_failure = false;

  bool operator==(const NodeCondition&) const = default;
};

using NodeConditions = std::vector<NodeCondition>;

[[nodiscard]] inline bool has_failure(const NodeConditions& conditions) {
  return std::ranges::any_of(conditions, &NodeCondition::is_failure);
}

struct LogicStatus {
  NodeId id = 0;
  std::string cluster_name;
  std::string role;  ///< "leader", "follower", "learner" or "joining".
  /// The node has caught up, knows a leader and has no failure condition.
  bool is_ready = false;
  double cpu_seconds = 0;
  std::int64_t certificate_expiry_unix_s = 0;  ///< TlsContext::get_expiry_unix_s().
  NodeConditions conditions;
  ConsensusStatus consensus;
  ConsensusDiagnostics diagnostics;
  ReplicaStatus replica;
  LogicStatistics statistics;
  CommitLatency commit_latency;
  std::vector<Member> members;
  SiteList sites;
  /// Of the edges that have renewed their lease within 2 s, ascending. No other edge has a working connection to the
  /// log.
  std::vector<std::string> leased_site_ids;
  /// The sessions whose edge has lost its lease, and that have not recovered. The edge of a device that is
  /// switched off ends its instance, so that session does not count.
  std::uint64_t orphaned_session_count = 0;
  /// The sessions without an instance. A node of 0.6.0 does not state it.
  std::optional<std::uint64_t> detached_session_count;
  std::uint64_t timeline_memory_bytes = 0;
  /// The key with which the backend API issues credentials. The fingerprint is empty without either.
  std::uint32_t issuing_key_id = 0;
  std::string issuing_key_fingerprint;
  std::string build_id;  ///< See compute_build_id().
};

/// The upper bounds of the freeze histograms. One more bucket holds the longer freezes.
inline constexpr std::array<int, 10> freeze_bucket_bounds_ms{0, 15, 20, 35, 70, 150, 250, 500, 1000, 2000};
using FreezeCounts = std::array<std::uint64_t, freeze_bucket_bounds_ms.size() + 1>;
using NamedCounts = std::map<std::string, std::uint64_t>;

struct RetiredTokenKey {
  std::uint32_t id = 0;
  std::int64_t token_expiry_max_unix_s = 0;  ///< See TokenKey.
};

struct EdgeStatus {
  SiteDescriptor site;
  std::string cluster_name;
  double cpu_seconds = 0;
  std::int64_t certificate_expiry_unix_s = 0;  ///< TlsContext::get_expiry_unix_s().
  /// Of the last load sample.
  double utilization = 0;
  NodeConditions conditions;
  EdgeStatistics statistics;
  GatewayStatistics gateway;
  std::uint64_t dropped_datagram_count = 0;  ///< By the UDP sockets, in either direction.
  std::vector<NodeId> connected_feed_node_ids;
  /// That of most feed nodes at the edge's start, or 0 before their answers.
  ClusterId cluster_id = 0;
  /// The cluster of each feed node that has another one.
  std::map<NodeId, ClusterId> foreign_feed_nodes;
  std::vector<std::uint32_t> token_key_ids;
  std::vector<RetiredTokenKey> retired_token_keys;
  /// compute_fingerprint() of each token key, retired or not, by decimal id.
  std::map<std::string, std::string> token_key_fingerprints;
  /// For each token key, the token that expires last of those that clients have presented. An expired one remains
  /// only while a stream uses its key.
  std::vector<SessionToken> last_expiring_tokens;
  /// The completed and cancelled handovers that clients have reported, by bucket.
  FreezeCounts handover_freeze_counts{};
  NamedCounts missed_refresh_counts;  ///< By FreezeCause.
  NamedCounts recovery_counts;        ///< The completed ones, by AttemptReason.
  std::string configured_address;
  /// Describes the codec and the frame size.
  std::string stream_format;

  [[nodiscard]] std::uint32_t count_sessions() const { return statistics.instance_count - statistics.twin_count; }
  /// Their clients report nothing until frames return.
  [[nodiscard]] std::uint32_t count_frozen_sessions() const {
    return statistics.feed_lag > get_tick_duration(prediction_tick_count_max) ? count_sessions() : 0;
  }
  [[nodiscard]] bool is_ready() const {
    return statistics.is_ready && !statistics.is_draining && !has_failure(conditions);
  }
  /// The share in use of the instances or of the CPU, whichever is higher.
  [[nodiscard]] double get_load() const {
    return std::max(static_cast<double>(statistics.instance_count + statistics.stereo_instance_count) /
                        std::max(statistics.capacity, 1U),
                    utilization);
  }
  [[nodiscard]] std::string_view get_state_name() const {
    return statistics.is_draining ? "draining" : (is_ready() ? "ready" : "not ready");
  }
};

}  // namespace twinrender
