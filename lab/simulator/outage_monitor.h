#pragma once

#include "history/records.h"
#include "simulator/simulated_edge.h"
#include "simulator/simulated_logic_node.h"

namespace twinrender {

/// Derives from the injected faults when the logic tier has no quorum and when an edge has failed.
///
/// A quorum consists of usable voters that can all exchange messages. A voter is usable if it runs, is not paused, can
/// write and holds this cluster's world. If a fault has sent it to the rejoin gate, it must also reach the voters that
/// the gate requires. Whether the quorum elects a leader is irrelevant.
class OutageMonitor {
 public:
  struct QuorumLoss {
    Duration start_time{};
    Duration end_time{};
    /// A voter was down or catching up during the loss, so the limit for a restart applies.
    bool includes_restart = false;
  };

  /// Has bit N - 1 set for the node with id N.
  using VoterSet = unsigned;

  /// The first voter_count of logic_nodes are the voters.
  OutageMonitor(SimulationContext& context, const LogicNodeList& logic_nodes, std::size_t voter_count,
                const EdgeList& edges);

  /// During a change of membership, each set that may be in effect needs a quorum.
  void set_voter_sets(std::vector<VoterSet> voter_sets) { voter_sets_ = std::move(voter_sets); }

  /// A leader that was rolled back or cloned is faulty until its branches are resolved. So many of the other voters are
  /// then needed that two branches cannot both seem committed. 0 ends that.
  void set_forking_leader(NodeId id) { forking_leader_id_ = id; }

  /// After `recover`, a voter is unusable until it reaches a node with the recovered log, which at first is only
  /// holder_id.
  void set_recovered_log_holder(NodeId holder_id) { log_holders_ = 1U << (holder_id - 1); }

  /// A recorded interval spans only the samples that saw it, so it is never longer than the true one.
  void take_sample(Duration time);
  /// Takes a sample if no voter runs, since a restart of the whole tier may be shorter than the sampling interval.
  void handle_logic_crash(Duration time);
  [[nodiscard]] const std::vector<QuorumLoss>& get_quorum_losses() const { return quorum_losses_; }
  [[nodiscard]] const std::vector<FaultRecord>& get_edge_failures() const { return edge_failures_; }

 private:
  [[nodiscard]] bool has_quorum(VoterSet voters) const;
  [[nodiscard]] bool can_pass_gate(VoterSet partners, VoterSet voters) const;
  [[nodiscard]] bool is_voter(const SimulatedLogicNode& node) const;
  [[nodiscard]] bool has_failed(const SimulatedEdge& edge) const;

  SimulationContext& context_;
  const LogicNodeList& logic_nodes_;
  std::vector<VoterSet> voter_sets_;
  NodeId forking_leader_id_ = 0;
  VoterSet log_holders_ = ~0U;  ///< Includes learners.
  const EdgeList& edges_;
  std::vector<QuorumLoss> quorum_losses_;
  std::vector<FaultRecord> edge_failures_;
  /// For each edge, the index of its current failure.
  std::vector<std::optional<std::size_t>> failure_indexes_;
};

}  // namespace twinrender
