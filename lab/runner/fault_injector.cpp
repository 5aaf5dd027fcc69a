#include "runner/fault_injector.h"

#include <fmt/core.h>
#include <sched.h>

#include "faults/stolen_slices.h"

namespace twinrender {
namespace {

constexpr double poll_interval_s = 0.005;

}  // namespace

FaultInjector::FaultInjector(const Scenario& scenario, const LocalCluster& cluster, const ScenarioClock& clock,
                             Settings settings)
    : scenario_(scenario),
      clock_(clock),
      settings_(std::move(settings)),
      pauses_(scenario.node_stalls.size() + scenario.host_slowdowns.size(), {.action = FaultAction::pause}) {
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
  for (std::size_t stall_index = 0; stall_index < scenario.node_stalls.size(); ++stall_index) {
    const NodeStall& stall = scenario.node_stalls[stall_index];
    NodeFaultsMap& nodes = stall.target == FaultTarget::edge_site ? edges_ : logic_nodes_;
    if (nodes.contains(stall.target_index)) {
      threads_.emplace_back([this, &stall, &node = nodes.at(stall.target_index), stall_index](
                                const std::stop_token& stop) { run_stalls(stop, stall, node, pauses_[stall_index]); });
    }
  }
  for (std::size_t slowdown_index = 0; slowdown_index < scenario.host_slowdowns.size(); ++slowdown_index) {
    threads_.emplace_back([this, slowdown_index](const std::stop_token& stop) { run_slowdown(stop, slowdown_index); });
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
  if (fault.action == FaultAction::restart_old_disk && clock_.sleep_until(get_disk_copy_time_s(fault), stop)) {
    for (auto& [logic_index, node] : logic_nodes_) {
      if (fault.target != FaultTarget::logic_node || fault.target_index == logic_index) {
        node.copy_disk(get_disk_copy_path(fault_index, node));
      }
    }
  }
  std::map<const NodeFaults*, CpuLimiter> limiters;
  if (fault.action == FaultAction::limit_cpu &&
      clock_.sleep_until(fault.at_s - to_seconds(cpu_measurement_interval), stop)) {
    for (auto& [site_index, node] : edges_) {
      limiters.try_emplace(&node, node, clock_);
    }
  }
  for (double time_s = fault.at_s; clock_.sleep_until(time_s, stop); time_s = clock_.get_time_s() + poll_interval_s) {
    if (const std::optional<Target> target = find_target(fault_index)) {
      hold_fault(stop, fault_index, *target, limiters);
      return;
    }
  }
} catch (const std::exception& error) {
  const std::scoped_lock lock(mutex_);
  failures_.push_back(fmt::format("fault {} of the scenario failed: {}", fault_index + 1, error.what()));
}

void FaultInjector::run_stalls(const std::stop_token& stop, const NodeStall& stall, NodeFaults& node,
                               const Fault& pause) try {
  for (const double time_s : list_stall_times_s(stall, scenario_)) {
    if (time_s >= settings_.first_time_s && clock_.sleep_until(time_s, stop)) {
      node.begin_fault(pause);
      std::ignore = clock_.sleep_until(clock_.get_time_s() + stall.duration_s, stop);
      node.end_fault(pause, {});
    }
  }
} catch (const std::exception& error) {
  const std::scoped_lock lock(mutex_);
  failures_.push_back(fmt::format("a node stall of the scenario failed: {}", error.what()));
}

void FaultInjector::run_slowdown(const std::stop_token& stop, std::size_t slowdown_index) try {
  std::vector<NodeFaults*> nodes;
  const auto add_local_nodes = [&](NodeFaultsMap& local_nodes, const std::vector<std::size_t>& indexes) {
    for (const std::size_t index : indexes) {
      if (local_nodes.contains(index)) {
        nodes.push_back(&local_nodes.at(index));
      }
    }
  };
  add_local_nodes(edges_, scenario_.host_slowdowns[slowdown_index].site_indexes);
  add_local_nodes(logic_nodes_, scenario_.host_slowdowns[slowdown_index].logic_indexes);
  // Without the privilege, slices start and end late on a busy core.
  const sched_param parameters{.sched_priority = 1};
  std::ignore = sched_setscheduler(0, SCHED_FIFO | SCHED_RESET_ON_FORK, &parameters);
  const Fault& pause = pauses_[scenario_.node_stalls.size() + slowdown_index];
  StolenSlices slices(scenario_, slowdown_index);
  while (const std::optional<StolenSlice> slice = slices.draw_next_slice()) {
    if (nodes.empty() || !clock_.sleep_until(slice->start_s, stop)) {
      return;
    }
    if (clock_.get_time_s() < slice->end_s) {
      std::ranges::for_each(nodes, [&](NodeFaults* node) { node->begin_fault(pause); });
      std::ignore = clock_.sleep_until(slice->end_s, stop);
      std::ranges::for_each(nodes, [&](NodeFaults* node) { node->end_fault(pause, {}); });
    }
  }
} catch (const std::exception& error) {
  const std::scoped_lock lock(mutex_);
  failures_.push_back(fmt::format("host slowdown {} of the scenario failed: {}", slowdown_index + 1, error.what()));
}

void FaultInjector::hold_fault(const std::stop_token& stop, std::size_t fault_index, const Target& target,
                               const std::map<const NodeFaults*, CpuLimiter>& limiters) {
  const Fault& fault = scenario_.faults[fault_index];
  if (target.nodes.empty()) {
    return;
  }
  {
    const std::scoped_lock lock(mutex_);
    records_[fault_index] = {std::string(get_enum_name(fault_action_names, fault.action)), target.name,
                             clock_.get_time_us(), std::nullopt, target.node_id};
    recorded_nodes_.insert(target.nodes.begin(), target.nodes.end());
  }
  for (NodeFaults* node : target.nodes) {
    node->begin_fault(fault);
  }
  const auto is_running = [](const NodeFaults* node) { return node->get_node().process.is_running(); };
  while (fault.action == FaultAction::restart && std::ranges::any_of(target.nodes, is_running) &&
         clock_.sleep_until(clock_.get_time_s() + poll_interval_s, stop)) {
  }
  const std::optional<double> duration_s = get_fault_duration_s(fault);
  const double end_s = clock_.get_time_s() + duration_s.value_or(std::numeric_limits<double>::infinity());
  if (const auto limiter = limiters.find(target.nodes.front()); limiter != limiters.end()) {
    limiter->second.enforce_quota(fault.cpu_percent / 100, end_s, stop);
  }
  if (!duration_s || !clock_.sleep_until(end_s, stop)) {
    return;
  }
  for (NodeFaults* node : target.nodes) {
    node->end_fault(fault, get_disk_copy_path(fault_index, *node));
    const std::scoped_lock lock(mutex_);
    recorded_nodes_.erase(recorded_nodes_.find(node));
  }
  if (!is_data_loss(fault.action) || wait_for_catch_up(stop, target)) {
    const std::scoped_lock lock(mutex_);
    records_[fault_index].end_us = clock_.get_time_us();
  }
}

bool FaultInjector::wait_for_catch_up(const std::stop_token& stop, const Target& target) {
  // The checkers count each record as one voter, so a node's next fault ends this record.
  const auto is_finished = [this](const NodeFaults* node) {
    const std::optional<LogicStatus> status = node->find_status(&AdminClient::get_logic_status);
    const std::scoped_lock lock(mutex_);
    return recorded_nodes_.contains(node) || (status && status->consensus.is_caught_up);
  };
  while (!std::ranges::all_of(target.nodes, is_finished)) {
    if (!clock_.sleep_until(clock_.get_time_s() + poll_interval_s, stop)) {
      return false;
    }
  }
  return true;
}

std::optional<FaultInjector::Target> FaultInjector::find_target(std::size_t fault_index) {
  const FaultTarget role = scenario_.faults[fault_index].target;
  const bool targets_overlap = role == FaultTarget::handover_source || role == FaultTarget::handover_destination;
  const bool targets_voter = role == FaultTarget::logic_leader || role == FaultTarget::logic_follower;
  if ((targets_overlap && !settings_.should_find_overlap(fault_index)) || (targets_voter && logic_nodes_.empty())) {
    return Target{};
  }
  const std::optional<ResolvedTarget> resolved = resolve_fault_target(scenario_, fault_index, *this);
  if (!resolved) {
    return std::nullopt;
  }
  Target target{resolved->name, resolved->node_id};
  for (const std::size_t logic_index : resolved->logic_indexes) {
    if (logic_nodes_.contains(logic_index)) {
      target.nodes.push_back(&logic_nodes_.at(logic_index));
    }
  }
  if (resolved->site_index && edges_.contains(*resolved->site_index)) {
    target.nodes.push_back(&edges_.at(*resolved->site_index));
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

bool FaultInjector::has_active_fault(std::size_t logic_index) {
  return logic_nodes_.contains(logic_index) && logic_nodes_.at(logic_index).has_active_fault();
}

std::optional<std::size_t> FaultInjector::find_overlap_site_index(bool is_source) {
  std::optional<std::size_t> busiest_index;
  std::uint64_t overlap_count_max = 0;
  for (auto& [site_index, edge] : edges_) {
    const EdgeStatistics statistics = edge.find_status(&AdminClient::get_edge_status).value_or(EdgeStatus{}).statistics;
    const std::uint64_t overlap_count =
        is_source ? statistics.outgoing_overlap_count : statistics.incoming_overlap_count;
    if (overlap_count > overlap_count_max) {
      overlap_count_max = overlap_count;
      busiest_index = site_index;
    }
  }
  return busiest_index;
}

}  // namespace twinrender
