#pragma once

#include "daemon/node_status.h"
#include "history/report_format.h"
#include "runner/logic_benchmark/synthetic_edges.h"

namespace twinrender {

/// Returns a logic node's figures for the duration_s between two samples.
[[nodiscard]] ReportJson format_node_result(const LogicStatus& before, const LogicStatus& after, double duration_s);
/// Takes two results of AdminClient::get_profile(). Returns the p50, p99 and mean of each stage in milliseconds, and
/// for each group of threads its size and the cores that it has used or waited for.
[[nodiscard]] ReportJson format_profile_result(const nlohmann::json& before, const nlohmann::json& after,
                                               double duration_s);
/// Returns the statistics as counts and histogram bins, which can be summed over hosts.
[[nodiscard]] ReportJson format_driver_result(const DriverStatistics& statistics, double duration_s);

/// Merges one result of run_logic_benchmark() from each host. Throws InputError if they are not those of one whole run.
[[nodiscard]] ReportJson create_benchmark_report(std::span<const ReportJson> host_results);

}  // namespace twinrender
