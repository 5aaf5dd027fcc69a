#include "runner/fault_injector.h"

#include <fmt/core.h>

#include "history/fault_schedule.h"
#include "runner/voter_fault_end.h"

namespace twinrender {
namespace {

constexpr double poll_interval_s = 0.005;
/// A restarted voter that takes longer to catch up gets no further allowance from the checker.
constexpr std::int64_t rejoin_timeout_us = 500'000;

std::vector<NodeFaults*> select_node(std::map<std::size_t, NodeFaults>& nodes, std::size_t index) {
  return nodes.contains(index) ? std::vector{&nodes.at(index)} : std::vector<NodeFaults*>{};
}

bool restarts_without_duration(FaultAction action) {
  return action == FaultAction::restart || action == FaultAction::restart_empty_disk ||
         action == FaultAction::restart_old_disk;
}

}  // namespace

std::string format_logic_target(const Scenario& scenario, std::size_t logic_index) {
  return fmt::format("{}{}", logic_index < scenario.logic_voters ? logic_target_prefix : "learner:", logic_index + 1);
}

std::string format_edge_target(const Scenario& scenario, std::size_t site_index) {
  return fmt::format("{}{}", edge_target_prefix, scenario.sites[site_index].id);
}

FaultInjector::FaultInjector(const Scenario& scenario, const LocalCluster& cluster, const ScenarioClock& clock,
                             Settings settings)
    : scenario_(scenario), clock_(clock), settings_(std::move(settings)) {
  for (const auto& [logic_index, node] : cluster.get_logic_nodes()) {
    logic_nodes_.emplace(logic_index, *node);
  }
  for (const auto& [site_index, node] : cluster.get_edges()) {
    edges_.emplace(site_index, *node);
  }
  for (std::size_t fault_index = 0; fault_index < scenario.faults.size(); ++fault_index) {
    if (scenario.faults[fault_index].at_s >= settings_.first_time_s) {
      threads_.emplace_back([this, fault_index](const std::stop_token& stop) { run_fault(stop, fault_index); });
    }
  }
}

std::map<std::size_t, FaultRecord> FaultInjector::get_records() {
  const std::scoped_lock lock(mutex_);
  return records_;
}

std::filesystem::path FaultInjector::get_disk_copy_path(std::size_t fault_index, const NodeFaults& node) const {
  return settings_.disk_copy_directory / fmt::format("{}-copy-{}", node.get_node().process.get_name(), fault_index);
}

void FaultInjector::run_fault(const std::stop_token& stop, std::size_t fault_index) try {
  const Fault& fault = scenario_.faults[fault_index];
  if (fault.action == FaultAction::restart_old_disk && clock_.sleep_until(fault.at_s / 2, stop)) {
    for (auto& [logic_index, node] : logic_nodes_) {
      if (fault.target != FaultTarget::logic_node || fault.target_index == logic_index) {
        node.copy_disk(get_disk_copy_path(fault_index, node));
      }
    }
  }
  for (double time_s = fault.at_s; clock_.sleep_until(time_s, stop); time_s = clock_.get_time_s() + poll_interval_s) {
    if (const std::optional<Target> target = find_target(fault_index)) {
      hold_fault(stop, fault_index, *target);
      return;
    }
  }
} catch (const std::exception& error) {
  const std::scoped_lock lock(mutex_);
  failures_.push_back(fmt::format("fault {} of the scenario failed: {}", fault_index + 1, error.what()));
}

void FaultInjector::hold_fault(const std::stop_token& stop, std::size_t fault_index, const Target& target) {
  const Fault& fault = scenario_.faults[fault_index];
  {
    const std::scoped_lock lock(mutex_);
    const std::int64_t start_us = clock_.get_time_us();
    if (target.name.starts_with(logic_target_prefix)) {
      logic_onsets_.emplace_back(start_us, target.nodes);
    }
    if (target.nodes.empty()) {
      return;
    }
    records_[fault_index] = {std::string(get_enum_name(fault_action_names, fault.action)), target.name, start_us};
  }
  for (NodeFaults* node : target.nodes) {
    node->begin_fault(fault);
  }
  const auto is_running = [](const NodeFaults* node) { return node->get_node().process.is_running(); };
  while (fault.action == FaultAction::restart && std::ranges::any_of(target.nodes, is_running) &&
         clock_.sleep_until(clock_.get_time_s() + poll_interval_s, stop)) {
  }
  if ((!fault.duration_s && !restarts_without_duration(fault.action)) ||
      !clock_.sleep_until(clock_.get_time_s() + fault.duration_s.value_or(0), stop)) {
    return;
  }
  const std::int64_t heal_us = clock_.get_time_us();
  for (NodeFaults* node : target.nodes) {
    node->end_fault(fault, get_disk_copy_path(fault_index, *node));
  }
  const bool is_one_voter = target.name.starts_with(logic_target_prefix) && fault.target != FaultTarget::logic_all;
  const std::int64_t end_us =
      is_one_voter ? wait_for_rejoin(stop, *target.nodes.front(), heal_us) : clock_.get_time_us();
  const std::scoped_lock lock(mutex_);
  records_[fault_index].end_us = end_us;
}

std::int64_t FaultInjector::wait_for_rejoin(const std::stop_token& stop, const NodeFaults& node, std::int64_t heal_us) {
  const std::int64_t deadline_us = heal_us + rejoin_timeout_us;
  const auto is_caught_up = [&node] {
    const std::optional<LogicStatus> status = node.find_status(&AdminClient::get_logic_status);
    return status && status->consensus.is_caught_up;
  };
  while (!node.has_active_fault() && !is_caught_up() && clock_.get_time_us() < deadline_us &&
         clock_.sleep_until(clock_.get_time_s() + poll_interval_s, stop)) {
  }
  const std::scoped_lock lock(mutex_);
  std::vector<FaultOnset> onsets;
  onsets.reserve(logic_onsets_.size());
  for (const auto& [time_us, nodes] : logic_onsets_) {
    onsets.push_back({time_us, std::ranges::count(nodes, &node) > 0});
  }
  return get_voter_fault_end_us(heal_us, std::min(clock_.get_time_us(), deadline_us), onsets);
}

std::optional<FaultInjector::Target> FaultInjector::find_target(std::size_t fault_index) {
  const Fault& fault = scenario_.faults[fault_index];
  switch (fault.target) {
    case FaultTarget::edge_site:
      return Target{format_edge_target(scenario_, fault.target_index), select_node(edges_, fault.target_index)};
    case FaultTarget::logic_node:
      return Target{format_logic_target(scenario_, fault.target_index), select_node(logic_nodes_, fault.target_index)};
    case FaultTarget::handover_source:
    case FaultTarget::handover_destination:
      return settings_.should_find_overlap(fault_index) ? find_overlap(fault_index) : Target{};
    case FaultTarget::logic_leader:
    case FaultTarget::logic_follower:
      return logic_nodes_.empty() ? Target{} : find_voter(fault_index);
    case FaultTarget::logic_all:
      break;
  }
  Target target{std::string(all_logic_target)};
  for (auto& [logic_index, node] : logic_nodes_) {
    target.nodes.push_back(&node);
  }
  return target;
}

std::optional<std::size_t> FaultInjector::find_leader_index() {
  ConsensusStatus latest;
  for (const auto& [logic_index, node] : logic_nodes_) {
    const std::optional<LogicStatus> status = node.find_status(&AdminClient::get_logic_status);
    if (status && status->consensus.leader_id != 0 && status->consensus.term > latest.term) {
      latest = status->consensus;
    }
  }
  return latest.leader_id == 0 ? std::nullopt : std::optional(latest.leader_id - 1);
}

/// Every host with a logic node picks the same voter, since it asks before the fault can cause an election.
std::optional<FaultInjector::Target> FaultInjector::find_voter(std::size_t fault_index) {
  const auto is_available = [this](std::size_t logic_index) {
    return !logic_nodes_.contains(logic_index) || !logic_nodes_.at(logic_index).has_active_fault();
  };
  const std::optional<std::size_t> leader_index = find_leader_index();
  if (scenario_.faults[fault_index].target == FaultTarget::logic_leader) {
    return leader_index && is_available(*leader_index)
               ? std::optional(Target{"logic:leader", select_node(logic_nodes_, *leader_index)})
               : std::nullopt;
  }
  for (std::size_t offset = 0; leader_index && offset < scenario_.logic_voters; ++offset) {
    const std::size_t logic_index = (fault_index + offset) % scenario_.logic_voters;
    if (logic_index != *leader_index && is_available(logic_index)) {
      return Target{"logic:follower", select_node(logic_nodes_, logic_index)};
    }
  }
  return std::nullopt;
}

std::optional<FaultInjector::Target> FaultInjector::find_overlap(std::size_t fault_index) {
  const bool targets_source = scenario_.faults[fault_index].target == FaultTarget::handover_source;
  for (auto& [site_index, edge] : edges_) {
    const std::optional<EdgeStatus> status = edge.find_status(&AdminClient::get_edge_status);
    if (status &&
        (targets_source ? status->statistics.outgoing_overlap_count : status->statistics.incoming_overlap_count) > 0) {
      return Target{format_edge_target(scenario_, site_index), {&edge}};
    }
  }
  return std::nullopt;
}

}  // namespace twinrender
