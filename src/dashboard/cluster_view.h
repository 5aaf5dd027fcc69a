#pragma once

#include <deque>
#include <nlohmann/json.hpp>

#include "dashboard/event_summary.h"

namespace twinrender {

/// Accumulates successive replies of a cluster's nodes into what the dashboard shows, without I/O.
class ClusterView {
 public:
  /// The replies are in the order of config, and unix_s increases from call to call.
  [[nodiscard]] nlohmann::json update_view(double unix_s, ClusterConfig config, LogicReplies logic_replies,
                                           EdgeReplies edge_replies, const EventBatch& events);

 private:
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
    bool has_lost_reports = false;  ///< See EventBatch::has_gap.
    bool has_leader = false;
    bool is_outage = false;
    /// The clients that a restore ends report no freeze.
    bool has_restore = false;
    // These count since the previous sample.
    double duration_s = 0;
    EventCounts counts;
  };

  [[nodiscard]] static HistorySample count_sessions(const std::optional<LogicStatus>& leader,
                                                    const ClusterConfig& config, const EdgeReplies& replies);
  void add_sample(HistorySample sample);
  [[nodiscard]] nlohmann::json describe_history() const;

  EventSummary summary_;
  std::deque<HistorySample> history_;
  std::optional<Tick> last_restore_tick_;
  /// When sessions were last without an edge while one was unreachable.
  std::optional<double> edge_loss_unix_s_;
};

}  // namespace twinrender
