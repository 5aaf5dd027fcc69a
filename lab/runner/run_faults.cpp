#include "runner/run_faults.h"

#include <ranges>

#include "faults/fault_targets.h"
#include "history/fault_schedule.h"
#include "protocol/errors.h"

namespace twinrender {
namespace {

constexpr std::string_view host_target_prefix = "host:";

/// Returns the scenario time of the next invocation on the host of result.
std::optional<std::int64_t> find_resume_time_us(const HostResult& result, std::span<const HostResult> hosts) {
  std::optional<std::int64_t> resume_us;
  for (const HostResult& host : hosts) {
    if (host.name == result.name && host.invocation_unix_us > result.invocation_unix_us) {
      const std::int64_t time_us = host.invocation_unix_us - host.start_unix_us;
      resume_us = std::min(resume_us.value_or(time_us), time_us);
    }
  }
  return resume_us;
}

/// Returns the target of a fault record for target, which names a node or a role of the logic tier.
std::string resolve_node_target(const Scenario& scenario, const std::string& target) {
  for (std::size_t logic_index = 0; logic_index < scenario.logic_voters + scenario.logic_learners; ++logic_index) {
    std::string name = format_logic_target(scenario, logic_index);
    if (target == name || target == fmt::format("{}{}", logic_target_prefix, logic_index + 1)) {
      return name;
    }
  }
  for (std::size_t site_index = 0; site_index < scenario.sites.size(); ++site_index) {
    if (target == format_edge_target(scenario, site_index)) {
      return target;
    }
  }
  if (target.starts_with(logic_target_prefix) && std::ranges::count(std::views::keys(fault_role_names), target) > 0) {
    return target;
  }
  throw InputError(fmt::format(
      "fault target {:?} names no node of the scenario; expected host:NAME, edge:SITE_ID, logic:N or logic:all",
      target));
}

}  // namespace

std::vector<FaultRecord> merge_scenario_faults(std::span<const HostResult> hosts) {
  std::map<std::pair<std::size_t, std::string>, FaultRecord> records;
  for (const HostResult& host : hosts) {
    for (auto [fault_index, fault] : host.faults) {
      fault.end_us = fault.end_us ? fault.end_us : find_resume_time_us(host, hosts);
      FaultRecord& merged = records.try_emplace({fault_index, fault.target}, fault).first->second;
      merged.start_us = std::min(merged.start_us, fault.start_us);
      merged.end_us = merged.end_us && fault.end_us ? std::max(merged.end_us, fault.end_us) : std::nullopt;
    }
  }
  const auto values = std::views::values(records);
  return {values.begin(), values.end()};
}

void append_external_fault(const Scenario& scenario, const FaultRecord& fault, std::span<const HostResult> hosts,
                           std::vector<FaultRecord>& faults) {
  if (!fault.target.starts_with(host_target_prefix)) {
    faults.push_back(
        {fault.action, resolve_node_target(scenario, fault.target), fault.start_us, fault.end_us, fault.node_id});
    return;
  }
  const auto host = std::ranges::find(hosts, fault.target.substr(host_target_prefix.size()), &HostResult::name);
  if (host == hosts.end()) {
    throw InputError(fmt::format("fault target {} names no host with a result", fault.target));
  }
  for (const std::string& target : host->node_targets) {
    faults.push_back({fault.action, target, fault.start_us, fault.end_us});
  }
}

bool has_fault_until_end(const Scenario& scenario, const HostResult& host,
                         std::span<const FaultRecord> external_faults) {
  const auto is_stopped = [&](const std::string& target) {
    return std::ranges::any_of(external_faults, [&](const FaultRecord& fault) {
      return fault.target == target &&
             (!fault.end_us || static_cast<double>(*fault.end_us) >= scenario.duration_s * second_us);
    });
  };
  return is_stopped(fmt::format("{}{}", host_target_prefix, host.name)) ||
         (!host.node_targets.empty() && std::ranges::all_of(host.node_targets, is_stopped));
}

}  // namespace twinrender
