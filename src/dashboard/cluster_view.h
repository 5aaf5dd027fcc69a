#pragma once

#include <deque>
#include <map>
#include <nlohmann/json.hpp>

#include "daemon/cluster_admin.h"

namespace twinrender {

/// Accumulates successive replies of a cluster's nodes into what the dashboard shows, without I/O.
class ClusterView {
 public:
  /// The replies are in the order of config, and unix_s increases from call to call.
  [[nodiscard]] nlohmann::json update_view(double unix_s, const ClusterConfig& config,
                                           const LogicReplies& logic_replies, const EdgeReplies& edge_replies);

 private:
  struct TimedAttempt {
    std::optional<double> unix_s;  ///< When it first appeared, or for a site's first reply, the edge's time.
    ReportedAttempt attempt;
  };
  struct HistorySample {
    double unix_s = 0;
    std::uint64_t session_count = 0;
    double handovers_per_s = 0;
  };

  void record_replies(double unix_s, const EdgeReplies& replies);
  /// Returns the number of handovers since previous, which is null for a site's first reply.
  std::uint64_t add_freeze_counts(const EdgeStatus& status, const EdgeStatus* previous);
  void add_attempts(double unix_s, const EdgeStatus& status, const EdgeStatus* previous);

  [[nodiscard]] nlohmann::json describe_freeze_buckets() const;
  [[nodiscard]] nlohmann::json describe_attempts() const;
  [[nodiscard]] nlohmann::json describe_flows(double unix_s) const;

  std::map<std::string, EdgeStatus> last_statuses_;
  /// Unlike the sum over the edges, it keeps the handovers of an edge that has failed or restarted.
  FreezeCounts freeze_counts_{};
  std::deque<TimedAttempt> attempts_;  ///< Newest first.
  std::deque<HistorySample> history_;
};

}  // namespace twinrender
