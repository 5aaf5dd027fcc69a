// The fault records of a run on several hosts.
#pragma once

#include "runner/host_result.h"

namespace twinrender {

/// Joins the records that several hosts made of one fault, such as logic:all. A killed invocation's open record ends
/// when its host resumes.
[[nodiscard]] std::vector<FaultRecord> merge_scenario_faults(std::span<const HostResult> hosts);

/// Appends fault to faults, once for each node if it targets a host. Throws InputError if the run has no such target.
void append_external_fault(const Scenario& scenario, const FaultRecord& fault, std::span<const HostResult> hosts,
                           std::vector<FaultRecord>& faults);

/// Returns whether external_faults stop host, or each of its nodes, until the scenario's end.
[[nodiscard]] bool has_fault_until_end(const Scenario& scenario, const HostResult& host,
                                       std::span<const FaultRecord> external_faults);

}  // namespace twinrender
