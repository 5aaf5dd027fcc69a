#pragma once

#include <filesystem>
#include <map>

#include "history/report_format.h"
#include "runner/local_cluster.h"

namespace twinrender {

/// What one invocation of `run` measured on its host, apart from the players' summary and the sites' loads.
struct HostResult {
  std::string name;
  /// Equal on all hosts of one run, and on no other run.
  std::string scenario_fingerprint;
  std::uint64_t scenario_digest = 0;  ///< 0 in a result of an earlier release.
  std::int64_t start_unix_us = 0;
  std::vector<std::string> host_names;
  std::string strategy;

  std::int64_t invocation_unix_us = 0;  ///< 0 in a result of an earlier release.
  /// false in a checkpoint, which remains if the invocation is killed.
  bool is_finished = false;
  /// The fault targets of the host's nodes.
  std::vector<std::string> node_targets;
  /// By role. CPU time covers scenario time. Memory is the sum of each process's peak.
  std::map<std::string, double> cpu_seconds;
  std::map<std::string, std::uint64_t> peak_rss_bytes;
  std::map<std::size_t, FaultRecord> faults;  ///< By index into Scenario::faults.
  std::vector<std::string> failures;
  ReportJson hardware;
  ReportJson logic_nodes = ReportJson::array();
  /// Sums over the edges that run at the end.
  std::map<std::string, std::uint64_t> edge_totals;
  double weight = 1;
  std::map<std::string, double> usage;  ///< See HostMeter::get_usage().
};

[[nodiscard]] std::string compute_scenario_fingerprint(const Scenario& scenario);
[[nodiscard]] ReportJson describe_hardware();
[[nodiscard]] ReportJson format_fault_json(const FaultRecord& fault);
/// Adds the statistics of the nodes that run, paused ones too.
void collect_node_statistics(const LocalCluster& cluster, HostResult& result);

void write_host_result(const std::filesystem::path& path, const HostResult& result);
/// Throws InputError if the file is malformed.
[[nodiscard]] HostResult read_host_result(const std::filesystem::path& path);

}  // namespace twinrender
