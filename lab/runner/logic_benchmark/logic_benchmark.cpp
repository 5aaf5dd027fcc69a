#include "runner/logic_benchmark/logic_benchmark.h"

#include <absl/cleanup/cleanup.h>

#include <future>

#include "daemon/host_requirements.h"
#include "daemon/keys.h"
#include "daemon/process_resources.h"
#include "history/definitions.h"
#include "protocol/errors.h"
#include "protocol/time.h"
#include "runner/host_meter.h"
#include "runner/host_result.h"
#include "runner/interruption.h"
#include "runner/local_cluster.h"
#include "runner/logic_benchmark/benchmark_report.h"
#include "runner/scenario_cluster.h"

namespace twinrender {
namespace {

namespace fs = std::filesystem;
using Clock = std::chrono::steady_clock;

constexpr CitySize required_city{.player_count = 40'000, .site_count = 300, .crowd_player_count = 5000};
constexpr std::size_t edges_per_thread = 100;
constexpr std::size_t players_per_thread = 100'000;
constexpr Duration poll_interval = 100ms;
constexpr double startup_timeout_s = 120;
constexpr Duration status_timeout = 10s;
/// Separate hosts follow the wall clock: they allow this long for the joins, and for the others to end.
constexpr double join_s = 7;
constexpr double join_s_per_player = 5e-5;
constexpr double linger_s = 2;

CitySize scale_city(const LogicBenchmarkSettings& settings) {
  const auto scale_count = [&](std::size_t count) {
    return static_cast<std::size_t>(std::ceil(settings.load * static_cast<double>(count)));
  };
  CitySize size{scale_count(required_city.player_count), scale_count(required_city.site_count),
                scale_count(required_city.crowd_player_count)};
  if (settings.crowd_player_count > size.player_count / 2) {
    throw InputError(fmt::format("--crowd={} exceeds half of the {} sessions of this load", settings.crowd_player_count,
                                 size.player_count));
  }
  size.crowd_player_count = settings.crowd_player_count != 0 ? settings.crowd_player_count : size.crowd_player_count;
  size.site_count = settings.site_count != 0 ? settings.site_count : size.site_count;
  size.joins_per_second = settings.joins_per_second;
  if (settings.edge_count > size.site_count) {
    throw InputError(fmt::format("--edges={} exceeds the {} sites of this load", settings.edge_count, size.site_count));
  }
  size.edge_count = settings.edge_count != 0 ? settings.edge_count : size.site_count;
  size.players_per_server = settings.players_per_server;
  return size;
}

/// site_hosts has one element for each host of edges.
Placement place_nodes(const LogicBenchmarkSettings& settings) {
  Placement placement{.logic_hosts = std::vector<std::size_t>(settings.voter_count + settings.learner_count)};
  if (settings.hosts.empty()) {
    placement.site_hosts = {0};
    return placement;
  }
  std::vector<std::size_t> logic_hosts;
  for (std::size_t index = 0; index < settings.hosts.size(); ++index) {
    (settings.hosts[index].role == HostRole::logic ? logic_hosts : placement.site_hosts).push_back(index);
  }
  if (logic_hosts.empty() || placement.site_hosts.empty()) {
    throw InputError("--hosts needs a host with the role logic, and one with another role");
  }
  for (std::size_t index = 0; index < placement.logic_hosts.size(); ++index) {
    placement.logic_hosts[index] = logic_hosts[index % logic_hosts.size()];
  }
  return placement;
}

ClusterConfig create_cluster_files(const LogicBenchmarkSettings& settings, const Placement& placement,
                                   const fs::path& directory) {
  const Scenario scenario{.seed = static_cast<std::uint64_t>(settings.start_unix_s),
                          .logic_voters = settings.voter_count,
                          .logic_learners = settings.learner_count};
  const bool is_local = settings.hosts.empty();
  ClusterConfig config = create_scenario_cluster(
      scenario, is_local ? std::vector{create_loopback_host()} : settings.hosts, placement,
      {is_local ? directory / "keys" : fs::absolute(settings.keys_directory), directory / "data"},
      static_cast<std::size_t>(measure_core_count()));
  for (LogicConfig& node : config.logic_nodes) {
    node.apply_thread_count = settings.apply_thread_count != 0 ? settings.apply_thread_count : node.apply_thread_count;
  }
  if (is_local) {
    generate_keys(config.keys_directory);
  }
  write_cluster_config(config, directory / "cluster.toml");
  return config;
}

std::vector<std::string> list_node_arguments(const RulesLoad& load, std::int32_t city_extent_cm) {
  return {"benchmark",
          "node",
          fmt::format("--rule-cost-us={}", load.cost_us),
          fmt::format("--find-nearest={}", nearest_query_names.at(static_cast<std::size_t>(load.query_kind))),
          fmt::format("--find-nearest-range-cm={}", load.query_range_cm),
          fmt::format("--entities={}", load.entity_count),
          fmt::format("--extent-cm={}", load.extent_cm != 0 ? load.extent_cm : city_extent_cm)};
}

/// Returns the time that the creation of the entities takes, with a margin of a half.
double get_populate_s(const RulesLoad& load) {
  return 1.5 * static_cast<double>(load.entity_count) / (BenchmarkGame::created_entities_per_tick * ticks_per_second);
}

class LogicBenchmark {
 public:
  LogicBenchmark(const LogicBenchmarkSettings& settings, const Game& game, const fs::path& directory)
      : settings_(settings),
        size_(scale_city(settings)),
        profile_(game.get_profile()),
        city_(game, size_, false),
        placement_(place_nodes(settings)),
        config_(create_cluster_files(settings, placement_, directory)),
        cluster_(settings.program, config_, directory / "cluster.toml", directory) {
    cluster_.set_logic_subcommand(list_node_arguments(settings.rules_load, city_.get_extent_cm()));
  }

  ReportJson measure_cluster() {
    for (const std::size_t index : select_share(placement_.logic_hosts, settings_.host_index)) {
      cluster_.start_logic_node(index, true);
    }
    wait_until("the logic nodes are ready", [&] { return cluster_.find_unready_node() == nullptr; });
    const absl::Cleanup stop_drivers = [&] { stop_source_.request_stop(); };
    start_drivers();
    settings_.hosts.empty() ? join_when_ready() : join_on_schedule();
    // The warm-up is the first burst of inputs, so its elections count.
    const Sample initial = take_sample();
    run_phase(BenchmarkPhase::warm_up, settings_.warm_up_s);
    const Sample first = take_sample();
    run_phase(BenchmarkPhase::measure, settings_.duration_s);
    phase_ = BenchmarkPhase::finish;
    const Sample last = take_sample();
    run_phase(BenchmarkPhase::finish, settings_.hosts.empty() ? 0 : linger_s);
    stop_source_.request_stop();
    return create_result(initial, first, last);
  }

 private:
  struct Sample {
    TimePoint time;
    double driver_cpu_seconds = 0;
    HostCounters host;
    std::vector<LogicStatus> nodes;
    std::vector<std::optional<nlohmann::json>> profiles;  ///< Parallel to nodes.
  };

  void join_when_ready() {
    wait_until("all edges have subscribed", [&] {
      std::size_t edge_count = 0;
      for (const LogicStatus& node : take_sample().nodes) {
        edge_count += node.statistics.subscribed_edge_count;
      }
      return edge_count == city_.get_edge_count();
    });
    phase_ = BenchmarkPhase::populate;
    wait_until("all entities exist", [&] {
      return take_sample().nodes.front().statistics.entity_count >= settings_.rules_load.entity_count;
    });
    phase_ = BenchmarkPhase::join;
    wait_until("all players have joined",
               [&] { return take_sample().nodes.front().statistics.session_count == size_.player_count; });
  }

  void join_on_schedule() {
    const std::chrono::sys_seconds start_time(std::chrono::seconds{settings_.start_unix_s});
    const double delay_s = to_seconds(start_time - std::chrono::system_clock::now());
    if (delay_s < 0) {
      throw InputError(fmt::format("--start-unix-s {} passed before this host was ready", settings_.start_unix_s));
    }
    run_phase(BenchmarkPhase::subscribe, delay_s);
    run_phase(BenchmarkPhase::populate, get_populate_s(settings_.rules_load));
    run_phase(BenchmarkPhase::join, join_s + join_s_per_player * static_cast<double>(size_.player_count));
  }

  /// An overloaded node may miss a request, so each is repeated for up to status_timeout.
  Sample take_sample() {
    Sample sample{Clock::now(), get_cpu_seconds(), read_host_counters()};
    for (const auto& [index, node] : cluster_.get_logic_nodes()) {
      std::optional<LogicStatus> status = node->find_status(&AdminClient::get_logic_status);
      while (!status && Clock::now() - sample.time < status_timeout) {
        sleep_one_interval();
        status = node->find_status(&AdminClient::get_logic_status);
      }
      sample.nodes.push_back(status ? std::move(*status) : node->admin.get_logic_status());
      sample.profiles.push_back(phase_ >= BenchmarkPhase::warm_up ? node->find_status(&AdminClient::get_profile)
                                                                  : std::nullopt);
    }
    return sample;
  }

  void sleep_one_interval() {
    std::this_thread::sleep_for(poll_interval);
    interruption_.throw_if_interrupted();
    if (const std::vector<ProcessFailure> failures = cluster_.take_failures(); !failures.empty()) {
      throw std::runtime_error(failures.front().message);
    }
  }

  void wait_until(std::string_view description, const std::function<bool()>& condition) {
    const double timeout_s = startup_timeout_s + 2 * get_populate_s(settings_.rules_load);
    for (const TimePoint start_time = Clock::now(); !condition(); sleep_one_interval()) {
      if (to_seconds(Clock::now() - start_time) > timeout_s) {
        throw std::runtime_error(fmt::format("timeout after {:.0f} s of waiting until {}", timeout_s, description));
      }
    }
  }

  void run_phase(BenchmarkPhase phase, double duration_s) {
    phase_ = phase;
    for (const TimePoint start_time = Clock::now(); to_seconds(Clock::now() - start_time) < duration_s;) {
      sleep_one_interval();
    }
  }

  /// The learners feed the edges. Without any, the voters do, except for a leader on this host that has followers.
  std::vector<NodeId> list_feed_nodes() {
    std::vector<NodeId> ids;
    for (const LogicConfig& node : config_.logic_nodes) {
      if (node.is_voter == (settings_.learner_count == 0)) {
        ids.push_back(node.id);
      }
    }
    for (const LogicStatus& node : take_sample().nodes) {
      if (node.role == "leader" && ids.size() > 1) {
        std::erase(ids, node.id);
      }
    }
    return ids;
  }

  void start_drivers() {
    const std::vector<std::size_t>& hosts = placement_.site_hosts;
    std::vector<std::uint64_t> edge_indexes;
    for (std::uint64_t index = 0; index < city_.get_edge_count(); ++index) {
      if (hosts[index % hosts.size()] == settings_.host_index) {
        edge_indexes.push_back(index);
      }
    }
    const std::size_t default_thread_count =
        ((city_.get_edge_count() - 1) / edges_per_thread + (size_.player_count - 1) / players_per_thread) /
            hosts.size() +
        1;
    const std::size_t thread_count =
        std::min(settings_.thread_count != 0 ? settings_.thread_count : default_thread_count, edge_indexes.size());
    const std::vector<NodeId> node_ids = list_feed_nodes();
    for (std::size_t thread_index = 0; thread_index < thread_count; ++thread_index) {
      driver_results_.push_back(std::async(std::launch::async, [=, this] {
        SyntheticEdges edges(config_, profile_, city_, phase_);
        for (const NodeId node_id : node_ids) {
          edges.add_standby(config_.get_logic_node(node_id));
        }
        for (std::size_t index = thread_index; index < edge_indexes.size(); index += thread_count) {
          const std::size_t node_index =
              choose_feed_node_index(edge_indexes[index], city_.get_edge_count(), node_ids.size());
          edges.add_edge(edge_indexes[index], config_.get_logic_node(node_ids[node_index]));
        }
        return edges.drive_edges(stop_source_.get_token());
      }));
    }
  }

  ReportJson create_result(const Sample& initial, const Sample& first, const Sample& last) {
    const double duration_s = to_seconds(last.time - first.time);
    ReportJson nodes = ReportJson::array();
    for (std::size_t index = 0; index < last.nodes.size(); ++index) {
      nodes.push_back(format_node_result(first.nodes[index], last.nodes[index], duration_s));
      nodes.back()["elections"] = last.nodes[index].consensus.term - initial.nodes[index].consensus.term;
      if (first.profiles[index] && last.profiles[index]) {
        nodes.back().update(format_profile_result(*first.profiles[index], *last.profiles[index], duration_s));
      }
    }
    DriverStatistics statistics;
    for (std::future<DriverStatistics>& result : driver_results_) {
      statistics.merge(result.get());
    }
    ReportJson driver = format_driver_result(statistics, duration_s);
    driver["threads"] = driver_results_.size();
    driver["cpu_cores"] = (last.driver_cpu_seconds - first.driver_cpu_seconds) / duration_s;
    HostMeter meter;
    meter.add_sample(0, first.host);
    meter.add_sample(duration_s, last.host);
    return {{"run",
             {{"edge_kind", "synthetic"},
              {"load", settings_.load},
              {"duration_s", settings_.duration_s},
              {"hosts", std::max<std::size_t>(settings_.hosts.size(), 1)},
              {"cluster_name", config_.name},
              {"players", size_.player_count},
              {"added_entities", settings_.rules_load.entity_count},
              {"crowd_sessions", size_.crowd_player_count},
              {"rule_cost_us", settings_.rules_load.cost_us},
              {"find_nearest", nearest_query_names.at(static_cast<std::size_t>(settings_.rules_load.query_kind))},
              {"edges", city_.get_edge_count()}}},
            {"host_index", settings_.host_index},
            {"stolen_percent", meter.get_usage().at("stolen_percent")},
            {"nodes", nodes},
            {"driver", driver},
            {"hardware", describe_hardware()}};
  }

  InterruptionGuard interruption_;
  const LogicBenchmarkSettings& settings_;
  CitySize size_;
  GameProfile profile_;
  SyntheticCity city_;
  Placement placement_;
  ClusterConfig config_;
  LocalCluster cluster_;
  std::atomic<BenchmarkPhase> phase_ = BenchmarkPhase::subscribe;
  std::stop_source stop_source_;
  /// Last, since their destructors wait for threads that use the members above.
  std::vector<std::future<DriverStatistics>> driver_results_;
};

}  // namespace

ReportJson run_logic_benchmark(const LogicBenchmarkSettings& settings, const Game& game) {
  raise_descriptor_limit();
  std::string directory = fs::absolute(settings.parent_directory) / "twinrender-benchmark-XXXXXX";
  if (mkdtemp(directory.data()) == nullptr) {
    throw InputError(fmt::format("cannot create a directory in {}: {}", settings.parent_directory.string(),
                                 std::generic_category().message(errno)));
  }
  const absl::Cleanup remove_directory = [&] {
    std::error_code ignored_error;
    fs::remove_all(directory, ignored_error);
  };
  return LogicBenchmark(settings, game, directory).measure_cluster();
}

}  // namespace twinrender
