#include "simulator/outage_monitor.h"

#include <bit>

#include "history/quorum_rules.h"

namespace twinrender {
namespace {

bool answers_peers(const SimulatedLogicNode& node) {
  return node.is_responsive() && node.get_disk_contents() != DiskContents::foreign;
}

}  // namespace

OutageMonitor::OutageMonitor(SimulationContext& context, const LogicNodeList& logic_nodes, std::size_t voter_count,
                             const EdgeList& edges)
    : context_(context),
      logic_nodes_(logic_nodes),
      voter_sets_{(1U << voter_count) - 1},
      edges_(edges),
      failure_indexes_(edges.size()) {}

void OutageMonitor::take_sample(Duration time) {
  for (const auto& node : logic_nodes_) {
    log_holders_ |= node->get_status().is_caught_up ? 1U << (node->get_id() - 1) : 0;
  }
  const bool is_quorum_present = std::ranges::all_of(voter_sets_, std::bind_front(&OutageMonitor::has_quorum, this));
  if (std::exchange(context_.is_quorum_present, is_quorum_present) != is_quorum_present) {
    context_.trace.log("the outage {}", std::string_view(is_quorum_present ? "ends" : "starts"));
    if (!is_quorum_present) {
      quorum_losses_.push_back({.start_time = time});
    }
  }
  if (!is_quorum_present) {
    QuorumLoss& loss = quorum_losses_.back();
    loss.end_time = time;
    loss.includes_restart |= std::ranges::any_of(
        logic_nodes_, [this](const auto& node) { return is_voter(*node) && !node->get_status().is_caught_up; });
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

void OutageMonitor::handle_logic_crash(Duration time) {
  if (std::ranges::none_of(logic_nodes_, [this](const auto& node) { return is_voter(*node) && node->is_running(); })) {
    take_sample(time);
  }
}

bool OutageMonitor::is_voter(const SimulatedLogicNode& node) const {
  return std::ranges::any_of(voter_sets_, [&](VoterSet voters) { return (voters >> (node.get_id() - 1) & 1U) != 0; });
}

bool OutageMonitor::can_pass_gate(VoterSet partners, VoterSet voters) const {
  GateReplies replies;
  for (const auto& node : logic_nodes_) {
    if (((partners & voters) >> (node->get_id() - 1) & 1U) != 0) {
      ++replies.reachable_count;
      replies.ready_count += node->is_ready() ? 1 : 0;
      replies.suspect_count += node->has_suspect_log() ? 1 : 0;
    }
  }
  return can_pass_rejoin_gate(std::popcount(voters), replies);
}

bool OutageMonitor::has_quorum(VoterSet voters) const {
  absl::InlinedVector<VoterSet, 16> partners(logic_nodes_.size());
  for (std::size_t index = 0; index < logic_nodes_.size(); ++index) {
    SimulatedLogicNode& node = *logic_nodes_[index];
    for (const auto& other : logic_nodes_) {
      if (answers_peers(*other) && context_.network.can_exchange(node.get_endpoint(), other->get_endpoint())) {
        partners[index] |= 1U << (other->get_id() - 1);
      }
    }
    const auto opens_gate = std::bind_front(&OutageMonitor::can_pass_gate, this, partners[index]);
    if (!node.can_write() || node.is_isolated() || node.is_diverged() || node.is_disputed() ||
        node.get_id() == forking_leader_id_ || (partners[index] & log_holders_) == 0 ||
        (node.is_in_required_gate() && !std::ranges::all_of(voter_sets_, opens_gate))) {
      partners[index] = 0;
    }
  }
  const std::size_t voter_count = std::popcount(voters);
  const std::size_t quorum_size =
      std::max(get_expected_quorum_size(voter_count), forking_leader_id_ != 0 ? voter_count - 1 - voter_count % 2 : 0);
  for (VoterSet group = voters; group > 0; group = (group - 1) & voters) {
    bool is_quorum = std::cmp_greater_equal(std::popcount(group), quorum_size);
    for (std::size_t index = 0; is_quorum && index < logic_nodes_.size(); ++index) {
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
  return !edge.is_responsive() || edge.is_feed_throttled() || edge.has_throwing_call() ||
         !can_exchange_with(ServerNetwork::radio_endpoint) || std::ranges::none_of(logic_nodes_, [&](const auto& node) {
           return is_voter(*node) && can_exchange_with(node->get_endpoint());
         });
}

}  // namespace twinrender
