#include "runner/logic_benchmark/benchmark_report.h"

#include <set>

#include "history/definitions.h"
#include "protocol/errors.h"

namespace twinrender {
namespace {

/// The logic tier keeps up if it applies this share of the inputs, and 99% of the updates arrive in this time.
constexpr double applied_share_min = 0.99;
constexpr Duration arrival_time_max = 20ms;

double to_milliseconds(Duration duration) {
  return round_decimal(1000 * to_seconds(duration), 2);
}

Duration get_percentile(const Histogram& histogram, double percent) {
  return benchmark_time_unit * std::llround(histogram.get_percentile(percent).value_or(0));
}

ReportJson format_percentiles(Duration p50, Duration p99, Duration p999, Duration max) {
  return {{"p50", to_milliseconds(p50)},
          {"p99", to_milliseconds(p99)},
          {"p99.9", to_milliseconds(p999)},
          {"max", to_milliseconds(max)}};
}

ReportJson format_percentiles(const Histogram& histogram) {
  return format_percentiles(get_percentile(histogram, 50), get_percentile(histogram, 99),
                            get_percentile(histogram, 99.9), get_percentile(histogram, 100));
}

ReportJson format_bins(const Histogram& histogram) {
  ReportJson bins = ReportJson::array();
  for (const auto& [value, count] : histogram.get_bins()) {
    bins.push_back({value, count});
  }
  return bins;
}

void check_completeness(std::span<const ReportJson> host_results) {
  const ReportJson& run = host_results.front().at("run");
  std::set<std::size_t> host_indexes;
  for (const ReportJson& result : host_results) {
    if (result.at("run") != run || result.at("host_index") >= run.at("hosts") ||
        !host_indexes.insert(result.at("host_index").get<std::size_t>()).second) {
      throw InputError(fmt::format("the result with host_index={} is repeated or belongs to another run",
                                   result.at("host_index").dump()));
    }
  }
  if (run.at("hosts") != host_indexes.size()) {
    throw InputError(
        fmt::format("the run has {} hosts, but there are {} results", run.at("hosts").dump(), host_indexes.size()));
  }
}

}  // namespace

ReportJson format_node_result(const LogicStatus& before, const LogicStatus& after, double duration_s) {
  const auto compute_rate = [&](auto LogicStatistics::* counter) {
    return std::round(static_cast<double>(after.statistics.*counter - before.statistics.*counter) / duration_s);
  };
  const CommitLatency& commit = after.commit_latency;
  return {{"role", after.role},
          {"cpu_cores", round_decimal((after.cpu_seconds - before.cpu_seconds) / duration_s, 3)},
          {"edges", after.statistics.subscribed_edge_count},
          {"lag_ticks", after.replica.lag_tick_count},
          {"sessions", after.statistics.session_count},
          {"entities", after.statistics.entity_count},
          {"applied_inputs_per_s", compute_rate(&LogicStatistics::applied_input_count)},
          {"speculated_inputs_per_s", compute_rate(&LogicStatistics::speculated_input_count)},
          {"repeated_inputs_per_s", compute_rate(&LogicStatistics::repeated_input_count)},
          {"input_apply_ms_per_tick",
           round_decimal(1000 * (after.statistics.input_apply_seconds - before.statistics.input_apply_seconds) /
                             duration_s / ticks_per_second,
                         2)},
          {"feed_bytes_per_s", compute_rate(&LogicStatistics::feed_byte_count)},
          {"peer_bytes_per_s", compute_rate(&LogicStatistics::peer_byte_count)},
          {"dropped_commands", after.statistics.dropped_command_count},
          {"entry_size_limit", after.statistics.entry_size_limit},
          {"commit_latency_ms", format_percentiles(commit.p50, commit.p99, commit.p999, commit.max)}};
}

ReportJson format_profile_result(const nlohmann::json& before, const nlohmann::json& after, double duration_s) {
  ReportJson result;
  for (const auto& [name, summary] : after.at("stages").items()) {
    for (const char* key : {"p50", "p99", "mean"}) {
      result["stages_ms"][name][key] = round_decimal(1000 * summary.at(key).get<double>(), 2);
    }
  }
  for (const auto& [name, times] : after.at("threads").items()) {
    const nlohmann::json earlier_times = before.at("threads").value(name, nlohmann::json::object());
    result["threads"][name]["count"] = times.at("count").get<std::size_t>();
    for (const std::string key : {"user", "system", "runnable"}) {
      result["threads"][name][key + "_cores"] =
          round_decimal((times.at(key).get<double>() - earlier_times.value(key, 0.0)) / duration_s, 2);
    }
  }
  return result;
}

ReportJson format_driver_result(const DriverStatistics& statistics, double duration_s) {
  return {{"inputs_per_s", statistics.commands.input_count / duration_s},
          {"handovers_per_s", statistics.commands.handover_count / duration_s},
          {"joins_per_s", statistics.commands.join_count / duration_s},
          {"updates_per_s", statistics.update_count / duration_s},
          {"deferred_share_per_s", statistics.deferred_share_sum / duration_s},
          {"feed_bytes_per_s", statistics.feed_byte_count / duration_s},
          {"snapshots", statistics.snapshot_count},
          {"lost_connections", statistics.lost_connection_count},
          {"node_changes", statistics.node_change_count},
          {"seal_to_arrival", format_bins(statistics.seal_to_arrival)},
          {"send_delay", format_bins(statistics.send_delay)}};
}

ReportJson create_benchmark_report(std::span<const ReportJson> host_results) {
  check_completeness(host_results);
  std::vector<ReportJson> nodes;
  std::vector<double> stolen_percents(host_results.size());
  std::map<std::string, double> sums;
  std::map<std::string, Histogram> histograms;
  for (const ReportJson& result : host_results) {
    stolen_percents.at(result.at("host_index")) = result.value("stolen_percent", 0.0);
    nodes.insert(nodes.end(), result.at("nodes").begin(), result.at("nodes").end());
    for (const auto& item : result.at("driver").items()) {
      if (item.value().is_number()) {
        sums[item.key()] += item.value().get<double>();
        continue;
      }
      for (const ReportJson& bin : item.value()) {
        histograms[item.key()].add(bin.at(0), bin.at(1));
      }
    }
  }
  if (nodes.empty()) {
    throw InputError("no result has a logic node");
  }
  const ReportJson leader =
      std::ranges::max(nodes, {}, [](const ReportJson& node) { return node.at("role") == "leader"; });
  const double offered_rate = std::round(sums["inputs_per_s"]);
  const double update_rate = sums["updates_per_s"];
  ReportJson report = host_results.front().at("run");
  report.update({{"offered_handovers_per_s", std::round(sums["handovers_per_s"])},
                 {"offered_joins_per_s", std::round(sums["joins_per_s"])},
                 {"offered_inputs_per_s", offered_rate}});
  for (const char* key :
       {"sessions", "entities", "applied_inputs_per_s", "entry_size_limit", "commit_latency_ms", "elections"}) {
    report[key] = leader.at(key);
    std::ranges::for_each(nodes, [&](ReportJson& node) { node.erase(key); });
  }
  report.update(
      {{"deferred_share", round_decimal(sums["deferred_share_per_s"] / std::max(update_rate, 1.0), 3)},
       {"seal_to_arrival_ms", format_percentiles(histograms["seal_to_arrival"])},
       {"feed_bytes_per_s", std::round(sums["feed_bytes_per_s"])},
       {"updates_per_edge_per_s", round_decimal(update_rate / report.at("edges").get<double>(), 1)},
       {"repeated_feed_snapshots", std::llround(sums["snapshots"])},
       {"lost_connections", std::llround(sums["lost_connections"])},
       {"feed_node_changes", std::llround(sums["node_changes"])},
       {"has_logic_tier_kept_up", update_rate > 0 &&
                                      leader.at("applied_inputs_per_s") >= applied_share_min * offered_rate &&
                                      get_percentile(histograms["seal_to_arrival"], 99) <= arrival_time_max},
       {"has_driver_kept_up", offered_rate > 0 && get_percentile(histograms["send_delay"], 99) <= tick_period},
       {"driver",
        {{"threads", std::llround(sums["threads"])},
         {"cpu_cores", round_decimal(sums["cpu_cores"], 3)},
         {"send_delay_ms", format_percentiles(histograms["send_delay"])}}},
       {"stolen_percent_by_host", stolen_percents},
       {"nodes", nodes},
       {"hardware", host_results.front().at("hardware")}});
  return report;
}

}  // namespace twinrender
