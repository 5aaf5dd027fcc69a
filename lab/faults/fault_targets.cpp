#include "faults/fault_targets.h"

#include <fmt/core.h>

#include <numeric>

#include "history/fault_schedule.h"

namespace twinrender {
namespace {

ResolvedTarget create_site_target(const Scenario& scenario, std::size_t site_index) {
  return {.name = format_edge_target(scenario, site_index), .site_index = site_index};
}

/// The choice depends only on fault_index and the leader, so that the hosts of a distributed run agree on it.
std::optional<ResolvedTarget> find_voter(const Scenario& scenario, std::size_t fault_index, ClusterObserver& cluster) {
  const bool targets_leader = scenario.faults[fault_index].target == FaultTarget::logic_leader;
  const std::optional<std::size_t> leader_index = cluster.find_leader_index();
  for (std::size_t offset = 0; leader_index && offset < scenario.logic_voters; ++offset) {
    const std::size_t logic_index = (fault_index + offset) % scenario.logic_voters;
    if ((logic_index == *leader_index) == targets_leader && !cluster.has_active_fault(logic_index)) {
      return ResolvedTarget{targets_leader ? "logic:leader" : "logic:follower",
                            {logic_index},
                            std::nullopt,
                            static_cast<std::uint32_t>(logic_index + 1)};
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<ResolvedTarget> resolve_fault_target(const Scenario& scenario, std::size_t fault_index,
                                                   ClusterObserver& cluster) {
  const Fault& fault = scenario.faults[fault_index];
  switch (fault.target) {
    case FaultTarget::edge_site:
      return create_site_target(scenario, fault.target_index);
    case FaultTarget::logic_node:
      return ResolvedTarget{format_logic_target(scenario, fault.target_index), {fault.target_index}};
    case FaultTarget::handover_source:
    case FaultTarget::handover_destination: {
      const auto site_index = cluster.find_overlap_site_index(fault.target == FaultTarget::handover_source);
      return site_index ? std::optional(create_site_target(scenario, *site_index)) : std::nullopt;
    }
    case FaultTarget::logic_leader:
    case FaultTarget::logic_follower:
      return find_voter(scenario, fault_index, cluster);
    case FaultTarget::logic_all:
      break;
  }
  std::vector<std::size_t> logic_indexes(scenario.logic_voters + scenario.logic_learners);
  std::iota(logic_indexes.begin(), logic_indexes.end(), 0);
  return ResolvedTarget{std::string(all_logic_target), std::move(logic_indexes)};
}

std::string format_logic_target(const Scenario& scenario, std::size_t logic_index) {
  return fmt::format("{}{}", logic_index < scenario.logic_voters ? logic_target_prefix : learner_target_prefix,
                     logic_index + 1);
}

std::string format_edge_target(const Scenario& scenario, std::size_t site_index) {
  return fmt::format("{}{}", edge_target_prefix, scenario.sites[site_index].id);
}

std::vector<double> list_stall_times_s(const NodeStall& stall, const Scenario& scenario) {
  std::vector<double> times_s;
  for (double time_s = stall.start_s; time_s < std::min(stall.end_s, scenario.duration_s);
       time_s = stall.start_s + stall.period_s * static_cast<double>(times_s.size())) {
    times_s.push_back(time_s);
  }
  return times_s;
}

}  // namespace twinrender
