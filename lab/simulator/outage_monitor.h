#pragma once

#include "history/records.h"
#include "simulator/simulated_edge.h"
#include "simulator/simulated_logic_node.h"

namespace twinrender {

/// Derives from the injected faults when the logic tier has no quorum and when an edge has failed.
///
/// A quorum is a majority of usable voters that can all exchange messages. A voter is usable if it runs, is not paused,
/// has no stalled disk and, since its last start, has either caught up or can reach every other voter, as the rejoin
/// gate requires. Whether the quorum elects a leader or commits anything is irrelevant.
class OutageMonitor {
 public:
  struct QuorumLoss {
    Duration start_time{};
    Duration end_time{};
    /// A voter was down or catching up during the loss, so the limit for a restart applies.
    bool includes_restart = false;
  };

  /// The first voter_count of logic_nodes are the voters.
  OutageMonitor(SimulationContext& context, const LogicNodeList& logic_nodes, std::size_t voter_count,
                const EdgeList& edges);

  /// A recorded interval spans only the samples that saw it, so it is never longer than the true one.
  void take_sample(Duration time);
  [[nodiscard]] const std::vector<QuorumLoss>& get_quorum_losses() const { return quorum_losses_; }
  [[nodiscard]] const std::vector<FaultRecord>& get_edge_failures() const { return edge_failures_; }

 private:
  [[nodiscard]] bool has_quorum() const;
  [[nodiscard]] bool has_failed(const SimulatedEdge& edge) const;

  SimulationContext& context_;
  std::span<const std::unique_ptr<SimulatedLogicNode>> voters_;
  const EdgeList& edges_;
  bool had_quorum_ = true;
  std::vector<QuorumLoss> quorum_losses_;
  std::vector<FaultRecord> edge_failures_;
  /// For each edge, the index of its current failure.
  std::vector<std::optional<std::size_t>> failure_indexes_;
};

}  // namespace twinrender
