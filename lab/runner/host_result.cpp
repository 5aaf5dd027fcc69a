#include "runner/host_result.h"

#include <sys/utsname.h>

#include "config/input_file.h"
#include "daemon/process_resources.h"
#include "daemon/status_json.h"
#include "runner/output_directory.h"
#include "runner/system_information.h"

namespace twinrender {
namespace {

constexpr std::uintmax_t host_result_size_max = 64U << 20U;

/// Calls visit with the key and the member of each field that converts to JSON directly.
void visit_plain_fields(auto& result, const auto& visit) {
  visit("name", result.name);
  visit("scenario_fingerprint", result.scenario_fingerprint);
  visit("start_unix_us", result.start_unix_us);
  visit("host_names", result.host_names);
  visit("strategy", result.strategy);
  visit("is_finished", result.is_finished);
  visit("node_targets", result.node_targets);
  visit("cpu_seconds", result.cpu_seconds);
  visit("peak_rss_bytes", result.peak_rss_bytes);
  visit("failures", result.failures);
  visit("hardware", result.hardware);
  visit("logic_nodes", result.logic_nodes);
  visit("edge_totals", result.edge_totals);
}

ReportJson describe_logic_node(const LogicStatus& status) {
  nlohmann::json json = status;
  json.erase("sites");
  json.erase("members");
  return json;
}

void add_edge_totals(const EdgeStatus& status, std::map<std::string, std::uint64_t>& totals) {
  const EdgeStatistics& statistics = status.statistics;
  totals["edge_count"] += 1;
  totals["rendered_frame_count"] += statistics.rendered_frame_count;
  totals["second_frame_count"] += statistics.second_frame_count;
  totals["retransmitted_frame_count"] += statistics.retransmitted_frame_count;
  totals["sent_byte_count"] += statistics.sent_byte_count;
  totals["rejected_datagram_count"] += statistics.rejected_datagram_count;
  totals["dropped_datagram_count"] += status.dropped_datagram_count;
  totals["rate_limited_input_count"] += statistics.rate_limited_input_count;
  totals["admitted_count"] += statistics.admitted_count;
  totals["refused_count"] += statistics.refused_count;
  totals["feed_byte_count"] += statistics.feed.received_byte_count;
  totals["feed_snapshot_count"] += statistics.feed.snapshot_count;
  totals["feed_failover_count"] += statistics.feed.failover_count;
}

}  // namespace

std::string compute_scenario_fingerprint(const Scenario& scenario) {
  return fmt::format("{} with seed={} duration_s={} warmup_s={} site_count={} player_count={} fault_count={}",
                     scenario.name, scenario.seed, scenario.duration_s, scenario.warmup_s, scenario.sites.size(),
                     scenario.players.size(), scenario.faults.size());
}

ReportJson describe_hardware() {
  utsname system{};
  uname(&system);
  return {{"cpu_model", read_proc_value("/proc/cpuinfo", "model name")},
          {"core_count", count_available_cores()},
          {"memory_bytes", read_proc_size_bytes("/proc/meminfo", "MemTotal")},
          {"kernel", system.release}};
}

ReportJson format_fault_json(const FaultRecord& fault) {
  ReportJson json{{"action", fault.action},
                  {"target", fault.target},
                  {"start_us", fault.start_us},
                  {"end_us", fault.end_us ? ReportJson(*fault.end_us) : ReportJson()}};
  if (fault.node_id) {
    json["node_id"] = *fault.node_id;
  }
  return json;
}

void collect_node_statistics(const LocalCluster& cluster, HostResult& result) {
  for (const auto& [logic_index, node] : cluster.get_logic_nodes()) {
    node->process.resume_process();
    if (const std::optional<LogicStatus> status = node->find_status(&AdminClient::get_logic_status)) {
      result.logic_nodes.push_back(describe_logic_node(*status));
      // No fault of a scenario halts a node, and the others would hide its loss.
      if (status->replica.halt) {
        result.failures.push_back(fmt::format("{} has halted at tick={}; its log has the cause",
                                              node->process.get_name(), status->replica.halt->tick));
      }
    }
  }
  for (const auto& [edge_index, node] : cluster.get_edges()) {
    node->process.resume_process();
    if (const std::optional<EdgeStatus> status = node->find_status(&AdminClient::get_edge_status)) {
      add_edge_totals(*status, result.edge_totals);
    }
  }
}

void write_host_result(const std::filesystem::path& path, const HostResult& result) {
  ReportJson json;
  visit_plain_fields(result, [&](const char* key, const auto& value) { json[key] = value; });
  json["scenario_digest"] = result.scenario_digest;
  json["invocation_unix_us"] = result.invocation_unix_us;
  json["weight"] = result.weight;
  json["usage"] = result.usage;
  json["faults"] = ReportJson::array();
  for (const auto& [fault_index, fault] : result.faults) {
    json["faults"].emplace_back(format_fault_json(fault))["index"] = fault_index;
  }
  write_text_file(path, serialize_report(json));
}

HostResult read_host_result(const std::filesystem::path& path) try {
  const ReportJson json = ReportJson::parse(open_input_file(path, host_result_size_max));
  HostResult result;
  visit_plain_fields(result, [&]<typename Value>(const char* key, Value& value) { value = json.at(key).get<Value>(); });
  // Results of earlier releases lack these.
  result.scenario_digest = json.value("scenario_digest", result.scenario_digest);
  result.invocation_unix_us = json.value("invocation_unix_us", result.invocation_unix_us);
  result.weight = json.value("weight", result.weight);
  result.usage = json.value("usage", result.usage);
  for (const ReportJson& fault : json.at("faults")) {
    const ReportJson& end_us = fault.at("end_us");
    result.faults[fault.at("index")] = {
        fault.at("action"), fault.at("target"), fault.at("start_us"),
        end_us.is_null() ? std::nullopt : std::optional(end_us.get<std::int64_t>()),
        fault.contains("node_id") ? std::optional(fault.at("node_id").get<std::uint32_t>()) : std::nullopt};
  }
  return result;
} catch (const ReportJson::exception& error) {
  throw InputError(fmt::format("{}: {}", path.string(), error.what()));
}

}  // namespace twinrender
