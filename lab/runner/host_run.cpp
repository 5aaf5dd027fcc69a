#include "runner/host_run.h"

#include <fmt/format.h>
#include <unistd.h>

#include "daemon/process_resources.h"
#include "history/definitions.h"
#include "loadgen/datagram_relay.h"
#include "protocol/errors.h"
#include "runner/fault_injector.h"
#include "runner/host_meter.h"
#include "runner/host_result.h"
#include "runner/interruption.h"
#include "runner/load_log_collector.h"
#include "runner/run_progress.h"
#include "runner/run_workspace.h"
#include "runner/server_forecast.h"
#include "runner/system_information.h"
#include "runtime/address_text.h"

namespace twinrender {
namespace {

constexpr Duration poll_interval = 20ms;
constexpr Duration readiness_timeout = 60s;
/// For the load generator to load the scenario and start its threads.
constexpr Duration start_delay = 1s;
constexpr Duration start_delay_per_waypoint = 2us;
/// Nodes on several machines outlive the scenario by this, since the clocks of the players' machines differ.
constexpr double distributed_end_margin_s = 2;
constexpr double load_generator_exit_timeout_s = 120;
constexpr Duration load_generator_stop_timeout = 30s;
/// Below the ports of the nodes.
constexpr std::uint16_t relay_port = 9000;

Address resolve_relay_address(const Host& host) {
  return resolve_address(format_host_address(host, relay_port));
}

/// Checkpoints follow the load generator's progress line of each second. The last is at the scenario's end, so that
/// CPU time covers scenario time.
double get_next_checkpoint_time_s(double time_s, double duration_s) {
  return time_s < duration_s ? std::min(std::floor(time_s) + 1.1, duration_s) : std::numeric_limits<double>::infinity();
}

class HostRun {
 public:
  HostRun(const Scenario& scenario, const RunSettings& settings, const OutputLayout& output)
      : scenario_(scenario),
        settings_(settings),
        output_(output),
        hosts_(settings.distributed ? settings.distributed->hosts : std::vector{create_loopback_host()}),
        host_index_(settings.distributed ? settings.distributed->host_index : 0),
        is_resumed_(settings.distributed && settings.distributed->should_resume),
        placement_(compute_placement(scenario, hosts_)),
        workspace_(settings, output),
        config_(create_scenario_cluster(scenario, hosts_, placement_, workspace_.get_cluster_directories(),
                                        count_available_cores())),
        cluster_(settings.program, config_, workspace_.get_config_path(), workspace_.get_log_directory()),
        load_generator_("loadgen-" + hosts_[host_index_].name, {settings.program, "loadgen"},
                        workspace_.get_log_directory()),
        result_{.name = hosts_[host_index_].name,
                .scenario_fingerprint = compute_scenario_fingerprint(scenario),
                .scenario_digest = settings.scenario_digest,
                .strategy = !settings.strategy.empty()
                                ? settings.strategy
                                : std::string(get_enum_name(handover_strategy_names, scenario.client.strategy)),
                .invocation_unix_us = ScenarioClock::get_unix_time_us(),
                .hardware = describe_hardware(),
                .weight = hosts_[host_index_].weight} {
    std::ranges::transform(hosts_, std::back_inserter(result_.host_names), &Host::name);
  }

  std::vector<std::string> run_scenario() {
    start_nodes();
    start_relay();
    const ScenarioClock clock(settings_.distributed ? settings_.distributed->start_unix_us : wait_for_start_time());
    result_.start_unix_us = clock.get_start_unix_us();
    std::filesystem::create_directories(output_.get_host_directory());
    load_log_collector_ =
        std::make_unique<LoadLogCollector>(get_invocation_path("site_load", "csv"), result_.start_unix_us);
    start_load_generator();
    play_scenario(clock);

    collect_node_statistics(cluster_, result_);
    stop_load_generator();
    for (const LocalCluster::NodeMap* nodes : {&cluster_.get_edges(), &cluster_.get_logic_nodes()}) {
      for (const auto& [index, node] : *nodes) {
        node->process.kill_process();
      }
    }
    collect_failures();
    result_.is_finished = true;
    write_result();
    workspace_.finish(settings_.is_history_enabled);
    return result_.failures;
  }

 private:
  void start_nodes() {
    write_cluster_config(config_, workspace_.get_config_path());
    for (const std::size_t logic_index : select_share(placement_.logic_hosts, host_index_)) {
      cluster_.start_logic_node(logic_index, !is_resumed_);
      result_.node_targets.push_back(format_logic_target(scenario_, logic_index));
    }
    for (const std::size_t site_index : select_share(placement_.site_hosts, host_index_)) {
      cluster_.start_edge(site_index);
      result_.node_targets.push_back(format_edge_target(scenario_, site_index));
    }
    fmt::print(stderr, "Started {} logic nodes and {} edges on {}; configuration {}\n",
               cluster_.get_logic_nodes().size(), cluster_.get_edges().size(), hosts_[host_index_].address,
               workspace_.get_config_path().string());
  }

  void start_relay() {
    if (!settings_.distributed || !settings_.distributed->is_relay_enabled) {
      return;
    }
    std::vector<Address> edges;
    std::ranges::transform(config_.edges, std::back_inserter(edges),
                           [](const EdgeConfig& edge) { return resolve_address(edge.address); });
    relay_address_ = resolve_relay_address(hosts_[host_index_]);
    std::vector<Address> peers;
    bool is_reference = false;
    for (const std::size_t host_index : select_player_hosts(hosts_)) {
      peers.push_back(resolve_relay_address(hosts_[host_index]));
      is_reference |= std::ranges::count(select_reference_hosts(hosts_, host_index), host_index_) > 0;
    }
    if (is_reference || !cluster_.get_edges().empty()) {
      relay_.emplace(*relay_address_, std::move(edges), std::move(peers));
    }
  }

  /// Throws if a process has exited: before scenario time there is nothing to report.
  void poll_startup() {
    std::this_thread::sleep_for(poll_interval);
    interruption_.throw_if_interrupted();
    if (const std::vector<ProcessFailure> failures = take_failures(); !failures.empty()) {
      failures.front().is_input_error ? throw InputError(failures.front().message)
                                      : throw std::runtime_error(failures.front().message);
    }
  }

  /// Waits until the cluster is ready, and returns scenario time 0.
  std::int64_t wait_for_start_time() {
    // The writeback of an earlier build or run would otherwise stall commits during the scenario.
    ::sync();
    const TimePoint deadline = std::chrono::steady_clock::now() + readiness_timeout;
    while (const SupervisedProcess* process = cluster_.find_unready_node()) {
      if (std::chrono::steady_clock::now() > deadline) {
        throw std::runtime_error(fmt::format("{} is not ready after {} s. {}", process->get_name(),
                                             readiness_timeout / 1s, process->format_log_tail()));
      }
      poll_startup();
    }
    Duration delay = start_delay;
    for (const ScenarioPlayer& player : scenario_.players) {
      delay += start_delay_per_waypoint * std::ssize(player.waypoints);
    }
    return ScenarioClock::get_unix_time_us() + delay / 1us;
  }

  void start_load_generator() {
    const std::vector<std::size_t> player_indexes = relay_address_ ? select_ordered_players(placement_, host_index_)
                                                                   : select_share(placement_.player_hosts, host_index_);
    if (player_indexes.empty() || is_resumed_) {
      return;
    }
    write_text_file(workspace_.get_players_path(), fmt::format("{}\n", fmt::join(player_indexes, "\n")));
    std::vector<std::string> arguments{"--scenario=" + settings_.scenario_path.string(),
                                       "--config=" + workspace_.get_config_path().string(),
                                       "--output=" + output_.root.string(),
                                       "--name=" + result_.name,
                                       "--players-file=" + workspace_.get_players_path().string(),
                                       "--strategy=" + result_.strategy,
                                       fmt::format("--first-session-id={}", run_first_session_id),
                                       fmt::format("--start-unix-us={}", result_.start_unix_us)};
    if (relay_address_) {
      arguments.push_back("--relay=" + format_address(*relay_address_));
      for (const std::size_t host_index : select_reference_hosts(hosts_, host_index_)) {
        arguments.push_back("--reference-relay=" + format_address(resolve_relay_address(hosts_[host_index])));
      }
    }
    if (settings_.is_history_enabled) {
      arguments.emplace_back("--history");
    }
    if (settings_.loadgen_thread_count > 0) {
      arguments.push_back(fmt::format("--threads={}", settings_.loadgen_thread_count));
    }
    if (!settings_.capture_directory.empty()) {
      arguments.push_back("--capture=" + settings_.capture_directory.string());
    }
    if (!settings_.picture_path.empty()) {
      arguments.push_back("--picture=" + settings_.picture_path.string());
    }
    load_generator_.start_process(arguments);
    load_generator_.allow_exit();
  }

  /// After a failure it still runs, and needs time to write its tables and its summary.
  void stop_load_generator() {
    if (load_generator_.is_running()) {
      load_generator_.terminate_process();
      const TimePoint deadline = std::chrono::steady_clock::now() + load_generator_stop_timeout;
      while (load_generator_.is_running() && std::chrono::steady_clock::now() < deadline) {
        std::this_thread::sleep_for(poll_interval);
        interruption_.throw_if_interrupted();
      }
      // Its exit status only reports the signal.
      std::ignore = load_generator_.take_failure();
    }
    load_generator_.kill_process();
  }

  void play_scenario(const ScenarioClock& clock) {
    FaultInjector injector(
        scenario_, cluster_, clock,
        {workspace_.get_cluster_directories().data_directory, is_resumed_ ? clock.get_time_s() : 0,
         [&](std::size_t fault_index) { return placement_.overlap_fault_hosts.at(fault_index) == host_index_; }});
    const SupervisedProcess* unready_process = nullptr;
    while (clock.get_time_s() < 0) {
      unready_process = cluster_.find_unready_node();
      poll_startup();
    }
    if (unready_process != nullptr && !is_resumed_) {
      result_.failures.push_back(fmt::format("{} was not ready at scenario time 0. {}", unready_process->get_name(),
                                             unready_process->format_log_tail()));
    }
    measure_usage();
    initial_cpu_seconds_ = result_.cpu_seconds;

    HostMeter meter;
    Duration hold_time_max{};
    RunProgress progress(load_generator_.get_log_path(), scenario_.duration_s);
    for (double time_s = 0, checkpoint_time_s = 0; !has_ended(time_s);) {
      std::this_thread::sleep_for(poll_interval);
      interruption_.throw_if_interrupted();
      time_s = clock.get_time_s();
      if (time_s >= checkpoint_time_s) {
        checkpoint_time_s = get_next_checkpoint_time_s(time_s, scenario_.duration_s);
        measure_usage();
        const Duration hold_time = relay_ ? relay_->take_hold_time_max() : Duration{};
        if (time_s >= scenario_.warmup_s) {
          meter.add_sample(time_s, read_host_counters());
          result_.usage = meter.get_usage();
          hold_time_max = std::max(hold_time_max, hold_time);
          if (relay_) {
            result_.usage["relay_hold_time_max_ms"] = round_decimal(1000 * to_seconds(hold_time_max), 1);
          }
        }
        collect_failures();
        result_.faults = injector.get_records();
        write_result();
        progress.show_progress(time_s, result_.faults.size());
      }
    }
    injector.stop_injection();
    result_.faults = injector.get_records();
    std::ranges::copy(injector.get_failures(), std::back_inserter(result_.failures));
  }

  [[nodiscard]] bool has_ended(double time_s) {
    // Other hosts depend on this one's nodes, so only a run on one machine ends at its first failure.
    if (!settings_.distributed && !result_.failures.empty()) {
      return true;
    }
    if (time_s > scenario_.duration_s + load_generator_exit_timeout_s) {
      result_.failures.push_back(
          fmt::format("the load generator still runs {} s after the scenario's end", load_generator_exit_timeout_s));
      return true;
    }
    const double margin_s = settings_.distributed ? distributed_end_margin_s : 2 * to_seconds(poll_interval);
    return time_s > scenario_.duration_s + margin_s && !load_generator_.is_running();
  }

  [[nodiscard]] std::vector<ProcessFailure> take_failures() {
    std::vector<ProcessFailure> failures = cluster_.take_failures();
    if (std::optional<ProcessFailure> failure = load_generator_.take_failure()) {
      failures.push_back(std::move(*failure));
    }
    return failures;
  }

  void collect_failures() {
    std::ranges::transform(take_failures(), std::back_inserter(result_.failures), &ProcessFailure::message);
  }

  void measure_usage() {
    const auto set_usage = [this](const char* role, const ProcessUsage& usage) {
      result_.cpu_seconds[role] = round_decimal(usage.cpu_seconds - initial_cpu_seconds_[role], 3);
      result_.peak_rss_bytes[role] = usage.peak_rss_bytes;
    };
    set_usage("edge", LocalCluster::measure_usage(cluster_.get_edges()));
    set_usage("logic", LocalCluster::measure_usage(cluster_.get_logic_nodes()));
    set_usage("loadgen", load_generator_.measure_usage());
  }

  void write_result() {
    for (const auto& [site_index, node] : cluster_.get_edges()) {
      load_log_collector_->collect_rows(config_.edges[site_index]);
    }
    write_host_result(get_invocation_path("result", "json"), result_);
  }

  [[nodiscard]] std::filesystem::path get_invocation_path(std::string_view prefix, std::string_view extension) const {
    return output_.get_host_directory() /
           fmt::format("{}-{}-{}.{}", prefix, result_.name, result_.invocation_unix_us, extension);
  }

  InterruptionGuard interruption_;
  const Scenario& scenario_;
  const RunSettings& settings_;
  const OutputLayout& output_;
  std::vector<Host> hosts_;
  std::size_t host_index_;
  bool is_resumed_;
  Placement placement_;
  RunWorkspace workspace_;  ///< Before the processes, which use it until they are destroyed.
  ClusterConfig config_;
  LocalCluster cluster_;
  SupervisedProcess load_generator_;
  std::optional<Address> relay_address_;
  std::optional<DatagramRelay> relay_;
  HostResult result_;
  std::unique_ptr<LoadLogCollector> load_log_collector_;
  std::map<std::string, double> initial_cpu_seconds_;
};

}  // namespace

std::vector<std::string> run_host(const Scenario& scenario, const RunSettings& settings, const OutputLayout& output) {
  return HostRun(scenario, settings, output).run_scenario();
}

}  // namespace twinrender
