#include "simulator/outage_monitor.h"

#include <bit>

namespace twinrender {

OutageMonitor::OutageMonitor(SimulationContext& context, const LogicNodeList& logic_nodes, std::size_t voter_count,
                             const EdgeList& edges)
    : context_(context), voters_(logic_nodes.data(), voter_count), edges_(edges), failure_indexes_(edges.size()) {}

void OutageMonitor::take_sample(Duration time) {
  const bool is_quorum_present = has_quorum();
  if (std::exchange(had_quorum_, is_quorum_present) != is_quorum_present) {
    context_.trace.log("the outage {}", std::string_view(is_quorum_present ? "ends" : "starts"));
    if (!is_quorum_present) {
      quorum_losses_.push_back({.start_time = time});
    }
  }
  if (!is_quorum_present) {
    QuorumLoss& loss = quorum_losses_.back();
    loss.end_time = time;
    loss.includes_restart |=
        std::ranges::any_of(voters_, [](const auto& voter) { return !voter->get_status().is_caught_up; });
  }

  const std::int64_t time_us = time / 1us;
  for (std::size_t edge_index = 0; edge_index < edges_.size(); ++edge_index) {
    std::optional<std::size_t>& failure_index = failure_indexes_[edge_index];
    if (!has_failed(*edges_[edge_index])) {
      failure_index.reset();
    } else if (failure_index) {
      edge_failures_[*failure_index].end_us = time_us;
    } else {
      failure_index = edge_failures_.size();
      edge_failures_.push_back({"kill", edges_[edge_index]->get_name(), time_us, time_us});
    }
  }
}

bool OutageMonitor::has_quorum() const {
  // Bit sets of voters.
  const unsigned all_voters = (1U << voters_.size()) - 1;
  absl::InlinedVector<unsigned, 8> partners(voters_.size());
  for (std::size_t index = 0; index < voters_.size(); ++index) {
    SimulatedLogicNode& voter = *voters_[index];
    for (std::size_t other = 0; other < voters_.size(); ++other) {
      const bool has_contact = voters_[other]->is_responsive() &&
                               context_.network.can_exchange(voter.get_endpoint(), voters_[other]->get_endpoint());
      partners[index] |= has_contact ? 1U << other : 0;
    }
    if (voter.is_disk_stalled() || (partners[index] != all_voters && !voter.get_status().is_caught_up)) {
      partners[index] = 0;
    }
  }
  for (unsigned group = all_voters; group > 0; --group) {
    bool is_quorum = std::cmp_greater(2 * std::popcount(group), voters_.size());
    for (std::size_t index = 0; is_quorum && index < voters_.size(); ++index) {
      is_quorum = (group >> index & 1U) == 0 || (partners[index] & group) == group;
    }
    if (is_quorum) {
      return true;
    }
  }
  return false;
}

bool OutageMonitor::has_failed(const SimulatedEdge& edge) const {
  const auto can_exchange_with = [&](EndpointIndex other) {
    return context_.network.can_exchange(edge.get_endpoint(), other);
  };
  return !edge.is_responsive() || edge.is_feed_throttled() || !can_exchange_with(ServerNetwork::radio_endpoint) ||
         std::ranges::none_of(voters_, can_exchange_with, &SimulatedLogicNode::get_endpoint);
}

}  // namespace twinrender
