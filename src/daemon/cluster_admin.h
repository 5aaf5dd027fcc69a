#pragma once

#include <functional>

#include "daemon/admin_client.h"
#include "daemon/telemetry/heartbeat.h"

namespace twinrender {

inline constexpr std::size_t parallel_query_count_max = 128;

enum class QueryFailure : std::uint8_t {
  error,        ///< Such as a refusal, or another node's answer.
  unavailable,  ///< No answer.
  down,         ///< No answer, and the node serves nobody. See ClusterAdmin::complete_replies().
};

template <typename Status>
struct NodeReply {
  std::optional<Status> status;
  std::string error;  ///< Why status is absent.
  QueryFailure failure = QueryFailure::error;

  [[nodiscard]] bool is_down() const { return failure == QueryFailure::down; }
};

/// Each is in the order of the configuration.
using LogicReplies = std::vector<NodeReply<LogicStatus>>;
using EdgeReplies = std::vector<NodeReply<EdgeStatus>>;
using AddressReplies = std::vector<NodeReply<std::vector<Address>>>;

/// Resolves the address of each edge, in parallel.
[[nodiscard]] AddressReplies resolve_edge_addresses(const ClusterConfig& config);

/// Returns config if it has any [[edge]] table, and otherwise with the edges that logic nodes know. Throws AdminError
/// if there is none.
[[nodiscard]] ClusterConfig complete_edges(const ClusterConfig& config);

/// A deposed leader may not know it yet, so the highest term counts. A leader whose cluster_id differs from that of
/// most replies does not count.
[[nodiscard]] std::optional<LogicStatus> find_leader(const LogicReplies& replies);
/// Returns the cause and the remedy if nodes answer and none has a leader or a feed, and otherwise an empty text.
[[nodiscard]] std::string describe_outage(const ClusterConfig& config, const LogicReplies& logic_replies,
                                          const EdgeReplies& edge_replies);
/// Appends each member and registered edge that config lacks to config, and an error for it to the replies. With a
/// position, it skips the edges elsewhere.
void add_unlisted_nodes(const LogicStatus& leader, ClusterConfig& config, LogicReplies& logic_replies,
                        EdgeReplies& edge_replies, std::optional<GeoPosition> position = std::nullopt);
/// Throws AdminError with the error of every edge that failed.
void check_replies(const EdgeReplies& replies);

/// Operations on a whole cluster, through its nodes' admin APIs. It checks which cluster and node answer at an address
/// before it sends a command, since nodes on different machines may have the same loopback admin_address.
class ClusterAdmin {
 public:
  using Command = std::function<void(const AdminClient&)>;

  /// config must outlive this object. Throws InputError if the admin secret cannot be read.
  explicit ClusterAdmin(const ClusterConfig& config);

  /// Both throw AdminError.
  [[nodiscard]] EdgeStatus query_edge(const EdgeConfig& edge) const;
  [[nodiscard]] LogicStatus query_logic_node(const LogicConfig& node, bool is_brief = false) const;
  /// It does not check which node answers.
  [[nodiscard]] AdminClient create_client(const LogicConfig& node) const { return {node.admin_address, secret_}; }
  /// Returns each logic node's events that match query. Sets members to those of the node with the newest state.
  [[nodiscard]] std::vector<NodeReply<TimelineReply>> query_timelines(const TimelineQuery& query,
                                                                      std::vector<Member>& members) const;
  /// Both query the configuration's nodes in parallel, run command if there is one, and return the status afterwards.
  [[nodiscard]] EdgeReplies query_edges(const Command& command = nullptr) const {
    return query_edges(config_.edges, command);
  }
  [[nodiscard]] LogicReplies query_logic_nodes(const Command& command = nullptr) const;
  /// Returns an error for each node that only the leader knows; see add_unlisted_nodes(). Without a leader, it returns
  /// that error as an edge's.
  [[nodiscard]] std::pair<LogicReplies, EdgeReplies> query_unlisted_nodes(
      std::optional<GeoPosition> position = std::nullopt) const;
  /// Appends the errors of query_unlisted_nodes() to the replies of the configuration's nodes, and marks those that are
  /// down: the unavailable logic nodes, and the unavailable edges without a lease, which therefore serve nobody. If no
  /// node leads or no edge has answered, the fault may be the caller's, and none is marked.
  void complete_replies(LogicReplies& logic_replies, EdgeReplies& edge_replies) const;
  /// Returns the configuration with the edges that have no table, as their heartbeats describe them. replies are those
  /// of query_logic_nodes().
  [[nodiscard]] ClusterConfig discover_edges(const LogicReplies& replies) const;
  [[nodiscard]] ClusterConfig discover_edges() const { return discover_edges(query_logic_nodes()); }
  /// Returns query_edges() after discover_edges() and complete_replies(). A statement about every edge needs it.
  [[nodiscard]] EdgeReplies query_all_edges(const Command& command = nullptr) const;

  /// Throws AdminError if no reachable node leads within timeout.
  [[nodiscard]] LogicStatus query_leader(Duration timeout = {}) const;
  /// Repeats command on the current leader until is_done holds for its status. Returns false if it held from the start.
  /// Throws AdminError if the leader refuses command, or after timeout. That error names timeout_cause if there is a
  /// leader.
  bool repeat_on_leader(const Command& command, const std::function<bool(const LogicStatus&)>& is_done,
                        Duration timeout, const std::string& timeout_cause = "the change has not committed") const;

 private:
  /// Returns the addresses and the bearer token for each of edges. A discovered edge that has sent no nonce gets no
  /// address, and nonce_replies has its reply.
  [[nodiscard]] std::vector<HttpTarget> find_targets(std::span<const EdgeConfig> edges,
                                                     std::vector<HttpReply>& nonce_replies) const;
  [[nodiscard]] EdgeReplies query_edges(std::span<const EdgeConfig> edges, const Command& command) const;
  /// Returns the node's new status if it still leads in the same term.
  [[nodiscard]] std::optional<LogicStatus> confirm_leader(const LogicStatus& leader) const;
  void check_cluster_name(const NodeConfig& node, const std::string& cluster_name) const;
  void check_identity(const EdgeConfig& edge, const EdgeStatus& status) const;

  const ClusterConfig& config_;
  std::string secret_;
};

}  // namespace twinrender
