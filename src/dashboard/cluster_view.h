#pragma once

#include <deque>
#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "daemon/cluster_admin.h"

namespace twinrender {

/// Accumulates successive replies of a cluster's nodes into what the dashboard shows, without I/O.
class ClusterView {
 public:
  /// The replies are in the order of config, and unix_s increases from call to call.
  [[nodiscard]] nlohmann::json update_view(double unix_s, ClusterConfig config, LogicReplies logic_replies,
                                           EdgeReplies edge_replies);

 private:
  struct TimedAttempt {
    std::optional<double> unix_s;  ///< When it first appeared, or for a site's first reply, the edge's time.
    ReportedAttempt attempt;
  };
  struct HistorySample {
    double unix_s = 0;
    std::uint64_t session_count = 0;
    std::uint64_t frozen_session_count = 0;
    /// Open sessions whose frames no reachable edge delivers. Their players may have no picture, or may have vanished.
    std::uint64_t unserved_session_count = 0;
    /// Those of them that a failure may explain.
    std::uint64_t lost_session_count = 0;
    /// The most that one edge refuses. A player asks several, so the sum would count it repeatedly.
    std::uint64_t refused_player_count = 0;
    bool has_unreachable_edge = false;
    /// An edge has stopped answering or has restarted, so the reports after its previous reply may be missing.
    bool has_lost_reports = false;
    bool has_leader = false;
    bool is_outage = false;
    /// The clients that a restore ends report no freeze.
    bool has_restore = false;
    // These count since the previous sample.
    double duration_s = 0;
    std::uint64_t handover_count = 0;
    std::uint64_t frozen_handover_count = 0;
    NamedCounts missed_refresh_counts;
    NamedCounts recovery_counts;
  };

  [[nodiscard]] static HistorySample count_sessions(const std::optional<LogicStatus>& leader,
                                                    const ClusterConfig& config, const EdgeReplies& replies);
  void record_replies(HistorySample sample, const EdgeReplies& replies);
  /// Adds the increases since previous, which is null for a site's first reply.
  void add_counts(const EdgeStatus& status, const EdgeStatus* previous, HistorySample& sample);
  void add_attempts(double unix_s, const EdgeStatus& status, const EdgeStatus* previous);

  [[nodiscard]] nlohmann::json describe_freeze_buckets() const;
  [[nodiscard]] nlohmann::json describe_history() const;
  [[nodiscard]] static nlohmann::json describe_attempts(const std::deque<TimedAttempt>& attempts,
                                                        std::size_t count_max);
  [[nodiscard]] nlohmann::json describe_flows(double unix_s) const;

  std::map<std::string, EdgeStatus> last_statuses_;
  /// Unlike the sum over the edges, it keeps the handovers of an edge that has failed or restarted.
  FreezeCounts freeze_counts_{};
  NamedCounts recovery_counts_;
  std::set<std::string> last_replied_site_ids_;
  std::deque<TimedAttempt> attempts_;  ///< Newest first.
  /// The recoveries and the handovers with a freeze, which ordinary handovers would displace within seconds.
  std::deque<TimedAttempt> incidents_;
  std::deque<HistorySample> history_;
  std::optional<Tick> last_restore_tick_;
  /// When sessions were last without an edge while one was unreachable.
  std::optional<double> edge_loss_unix_s_;
};

}  // namespace twinrender
