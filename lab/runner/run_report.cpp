#include "runner/run_report.h"

#include "history/capacity_check.h"
#include "history/definitions.h"
#include "history/history_tables.h"
#include "protocol/errors.h"
#include "runner/host_result.h"
#include "runner/report_page.h"
#include "runner/run_breakdown.h"
#include "runner/run_faults.h"
#include "scenario/site_load.h"

namespace twinrender {
namespace {

struct MergedRun {
  std::vector<HostResult> hosts;  ///< A resumed host appears once per invocation.
  HistorySummary summary;
  std::vector<SiteLoadRecord> site_loads;
  std::vector<std::filesystem::path> history_paths;
  std::vector<std::string> failures;
};

void add_host_output(const Scenario& scenario, std::uint64_t scenario_digest, const OutputLayout& output,
                     MergedRun& run) {
  const std::vector<std::filesystem::path> result_paths = list_files(output.get_host_directory(), "result-", ".json");
  if (result_paths.empty()) {
    throw InputError(fmt::format("{} is not the output directory of a run", output.root.string()));
  }
  for (const std::filesystem::path& path : result_paths) {
    const HostResult& host = run.hosts.emplace_back(read_host_result(path));
    if (host.scenario_fingerprint != compute_scenario_fingerprint(scenario)) {
      throw InputError(fmt::format("{} is a result of scenario {}, expected {}", path.string(),
                                   host.scenario_fingerprint, compute_scenario_fingerprint(scenario)));
    }
    if (host.scenario_digest != 0 && host.scenario_digest != scenario_digest) {
      throw InputError(fmt::format("{} is a result of another version of the scenario: a setting or a table differs",
                                   path.string()));
    }
    if (host.start_unix_us != run.hosts.front().start_unix_us) {
      throw InputError(fmt::format("{} has start_unix_us={}, but host {} has {}", path.string(), host.start_unix_us,
                                   run.hosts.front().name, run.hosts.front().start_unix_us));
    }
  }
  for (const std::filesystem::path& path : list_files(output.get_summary_directory(), "", ".bin")) {
    run.summary.merge(read_summary(path));
  }
  for (const std::filesystem::path& path : list_files(output.get_host_directory(), "site_load-", ".csv")) {
    std::ranges::move(read_site_loads(path), std::back_inserter(run.site_loads));
  }
  for (const std::string_view prefix : player_table_prefixes) {
    std::ranges::move(list_files(output.get_history_directory(), prefix, ".csv"),
                      std::back_inserter(run.history_paths));
  }
}

/// Adds the violations that no player records. They come first, since they explain the others.
void check_hosts(const Scenario& scenario, MergedRun& run, std::size_t scenario_fault_count,
                 std::span<const FaultRecord> external_faults) {
  for (const HostResult& host : run.hosts) {
    for (const std::string& failure : host.failures) {
      run.failures.push_back(fmt::format("{}: {}", host.name, failure));
    }
  }
  for (const std::string& name : run.hosts.front().host_names) {
    if (std::ranges::none_of(run.hosts, [&](const HostResult& host) {
          return host.name == name && (host.is_finished || has_fault_until_end(scenario, host, external_faults));
        })) {
      run.failures.push_back(fmt::format("host {} has no final result", name));
    }
  }
  if (!external_faults.empty() && scenario_fault_count < scenario.faults.size()) {
    run.failures.push_back(
        fmt::format("the hosts injected {} faults, expected {}", scenario_fault_count, scenario.faults.size()));
  }
  Violations violations;
  for (const std::string& failure : run.failures) {
    violations.add(Promise::history, "{}", failure);
  }
  violations.merge(run.summary.violations);
  run.summary.violations = std::move(violations);
}

/// A resumed host copies its edges' load logs again from their start.
void remove_repeated_samples(std::vector<SiteLoadRecord>& site_loads) {
  const auto get_key = [](const SiteLoadRecord& load) { return std::tie(load.site_id, load.time_us); };
  std::ranges::sort(site_loads, {}, get_key);
  site_loads.erase(std::ranges::unique(site_loads, {}, get_key).begin(), site_loads.end());
}

template <typename Number>
std::map<std::string, Number> sum_over_hosts(std::span<const HostResult> hosts,
                                             std::map<std::string, Number> HostResult::* member) {
  std::map<std::string, Number> sums;
  for (const HostResult& host : hosts) {
    for (const auto& [key, value] : host.*member) {
      sums[key] += value;
    }
  }
  return sums;
}

ReportJson describe_resources(const MergedRun& run) {
  std::map<std::string, double> cpu_seconds = sum_over_hosts(run.hosts, &HostResult::cpu_seconds);
  const double session_seconds = static_cast<double>(run.summary.frame_count) / ticks_per_second;
  ReportJson report{{"sessions_per_edge_core", cpu_seconds["edge"] > 0
                                                   ? ReportJson(round_decimal(session_seconds / cpu_seconds["edge"], 1))
                                                   : ReportJson()}};
  const LoadGeneratorStatistics& generator = run.summary.load_generator;
  for (const auto& [name, percent] : {std::pair("p50", 50.0), {"p99", 99.0}, {"p999", 99.9}, {"max", 100.0}}) {
    const std::optional<double> lag = generator.lag.get_percentile(percent);
    report[fmt::format("loadgen_lag_{}_ms", name)] =
        lag ? ReportJson(*lag / (1ms / LoadGeneratorStatistics::lag_resolution)) : ReportJson();
  }
  report["loadgen_socket_drop_count"] = generator.socket_drop_count;
  for (const auto& [role, seconds] : cpu_seconds) {
    report["cpu_seconds"][role] = round_decimal(seconds, 3);
  }
  report["peak_rss_bytes"] = sum_over_hosts(run.hosts, &HostResult::peak_rss_bytes);
  report["edge_totals"] = sum_over_hosts(run.hosts, &HostResult::edge_totals);
  report["logic_nodes"] = ReportJson::array();
  for (const HostResult& host : run.hosts) {
    std::ranges::copy(host.logic_nodes, std::back_inserter(report["logic_nodes"]));
  }
  return report;
}

std::string format_resources_text(const ReportJson& report) {
  const ReportJson& cpu_seconds = report.at("cpu_seconds");
  return fmt::format(
      "CPU              {} sessions per edge core; edge {:.1f} s, logic {:.1f} s, loadgen {:.1f} s\n"
      "Load generator   lag p99 {} ms, max {} ms; {} socket drops\n",
      report.at("sessions_per_edge_core").dump(), cpu_seconds.value("edge", 0.0), cpu_seconds.value("logic", 0.0),
      cpu_seconds.value("loadgen", 0.0), report.at("loadgen_lag_p99_ms").dump(), report.at("loadgen_lag_max_ms").dump(),
      report.at("loadgen_socket_drop_count").dump());
}

void complete_history(const MergedRun& run, std::span<const FaultRecord> faults,
                      const std::filesystem::path& scenario_path, const OutputLayout& output) {
  const std::filesystem::path directory = output.get_history_directory();
  if (scenario_path != output.get_scenario_path()) {
    output.copy_scenario(scenario_path);
  }
  for (const std::filesystem::path& path : run.history_paths) {
    if (path.parent_path() != directory) {
      std::filesystem::copy_file(path, directory / path.filename());
    }
  }
  write_faults(directory / "faults.csv", faults);
  write_failures(directory / "failures.csv", run.failures);
  write_site_loads(directory / "site_load.csv", run.site_loads);
}

}  // namespace

RunReport report_run(const Scenario& scenario, const std::filesystem::path& scenario_path,
                     std::uint64_t scenario_digest, const OutputLayout& output,
                     std::span<const OutputLayout> host_outputs, std::span<const FaultRecord> external_faults) {
  MergedRun run;
  for (const OutputLayout& host_output : host_outputs) {
    add_host_output(scenario, scenario_digest, host_output, run);
  }
  remove_repeated_samples(run.site_loads);
  std::vector<FaultRecord> faults = merge_scenario_faults(run.hosts);
  check_hosts(scenario, run, faults.size(), external_faults);
  for (const FaultRecord& fault : external_faults) {
    append_external_fault(scenario, fault, run.hosts, faults);
  }
  std::ranges::sort(faults, {}, &FaultRecord::start_us);

  Evaluation evaluation = evaluate_history(scenario, run.summary, faults, run.site_loads);
  check_load_samples(scenario, run.summary, run.site_loads, evaluation.violations);
  ReportJson report{{"scenario",
                     {{"name", scenario.name},
                      {"seed", scenario.seed},
                      {"duration_s", scenario.duration_s},
                      {"warmup_s", scenario.warmup_s},
                      {"player_count", scenario.players.size()},
                      {"site_count", group_servers(scenario).size()},
                      {"server_count", scenario.sites.size()},
                      {"strategy", run.hosts.front().strategy}}}};
  report.update(format_evaluation_json(evaluation));
  report.update(describe_resources(run));
  report.update(format_breakdown_json(scenario, run.hosts, run.summary, evaluation.freezes, faults));
  write_text_file(output.get_report_path(), serialize_report(report));
  write_text_file(output.get_report_page_path(), build_report_page(report, scenario, run.summary, run.site_loads));
  if (!run.history_paths.empty()) {
    complete_history(run, faults, scenario_path, output);
  }
  return {evaluation.violations.is_empty(),
          fmt::format("Scenario         {}: {} players, {} servers, {} s, {} faults\n{}{}", scenario.name,
                      scenario.players.size(), scenario.sites.size(), scenario.duration_s, faults.size(),
                      format_figures_text(evaluation),
                      format_resources_text(report) + format_worst_hosts_text(run.hosts, evaluation.freezes)),
          format_verdict_text(evaluation.violations)};
}

}  // namespace twinrender
