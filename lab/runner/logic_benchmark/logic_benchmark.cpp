#include "runner/logic_benchmark/logic_benchmark.h"

#include <absl/cleanup/cleanup.h>

#include <future>

#include "daemon/keys.h"
#include "daemon/process_resources.h"
#include "history/definitions.h"
#include "protocol/errors.h"
#include "protocol/time.h"
#include "runner/host_result.h"
#include "runner/interruption.h"
#include "runner/local_cluster.h"
#include "runner/logic_benchmark/synthetic_edges.h"
#include "runner/scenario_cluster.h"

namespace twinrender {
namespace {

namespace fs = std::filesystem;
using Clock = std::chrono::steady_clock;

constexpr CitySize required_city{.player_count = 40'000, .site_count = 300, .crowd_player_count = 5000};
constexpr std::size_t edges_per_thread = 100;
constexpr std::size_t players_per_thread = 100'000;
constexpr Duration poll_interval = 100ms;
constexpr Duration startup_timeout = 120s;
constexpr Duration status_timeout = 10s;
constexpr double warmup_s = 3;
/// The logic tier keeps up if it applies this share of the inputs, and 99% of the updates arrive in this time.
constexpr double applied_share_min = 0.99;
constexpr Duration arrival_time_max = 20ms;

CitySize scale_city(const LogicBenchmarkSettings& settings) {
  const auto scale_count = [&](std::size_t count) {
    return static_cast<std::size_t>(std::ceil(settings.load * static_cast<double>(count)));
  };
  CitySize size{scale_count(required_city.player_count), scale_count(required_city.site_count),
                scale_count(required_city.crowd_player_count)};
  if (settings.edge_count > size.site_count) {
    throw InputError(fmt::format("--edges={} exceeds the {} sites of this load", settings.edge_count, size.site_count));
  }
  size.edge_count = settings.edge_count != 0 ? settings.edge_count : size.site_count;
  return size;
}

ClusterConfig create_cluster_files(const LogicBenchmarkSettings& settings, const fs::path& directory) {
  const Scenario scenario{.logic_voters = settings.voter_count, .logic_learners = settings.learner_count};
  const Placement placement{.logic_hosts = std::vector<std::size_t>(settings.voter_count + settings.learner_count)};
  ClusterConfig config = create_scenario_cluster(scenario, std::array{create_loopback_host()}, placement,
                                                 {directory / "keys", directory / "data"}, 1);
  generate_keys(config.keys_directory);
  write_cluster_config(config, directory / "cluster.toml");
  return config;
}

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

class LogicBenchmark {
 public:
  LogicBenchmark(const LogicBenchmarkSettings& settings, const Game& game, const fs::path& directory)
      : settings_(settings),
        size_(scale_city(settings)),
        profile_(game.get_profile()),
        city_(game, size_, false),
        config_(create_cluster_files(settings, directory)),
        cluster_(settings.program, config_, directory / "cluster.toml", directory) {}

  ReportJson measure_cluster() {
    for (std::size_t index = 0; index < config_.logic_nodes.size(); ++index) {
      cluster_.start_logic_node(index, true);
    }
    wait_until("the logic nodes are ready", [&] { return cluster_.find_unready_node() == nullptr; });
    const absl::Cleanup stop_drivers = [&] { stop_source_.request_stop(); };
    start_drivers();
    wait_until("all edges have subscribed", [&] {
      std::size_t edge_count = 0;
      for (const LogicStatus& node : take_sample().nodes) {
        edge_count += node.statistics.subscribed_edge_count;
      }
      return edge_count == size_.edge_count;
    });
    phase_ = BenchmarkPhase::join;
    wait_until("all players have joined",
               [&] { return take_sample().get_newest().statistics.session_count == size_.player_count; });
    initial_term_ = take_sample().get_newest().consensus.term;
    run_phase(BenchmarkPhase::warm_up, warmup_s);
    const Sample first = take_sample();
    run_phase(BenchmarkPhase::measure, settings_.duration_s);
    phase_ = BenchmarkPhase::finish;
    const Sample last = take_sample();
    stop_source_.request_stop();
    DriverStatistics driver;
    for (std::future<DriverStatistics>& result : driver_results_) {
      driver.merge(result.get());
    }
    return create_report(first, last, driver);
  }

 private:
  struct Sample {
    TimePoint time;
    double driver_cpu_seconds = 0;
    std::vector<LogicStatus> nodes;

    [[nodiscard]] const LogicStatus& get_newest() const {
      return *std::ranges::max_element(nodes, {}, [](const LogicStatus& node) { return node.statistics.applied_tick; });
    }
  };

  /// An overloaded node may miss a request, so each is repeated for up to status_timeout.
  Sample take_sample() {
    Sample sample{Clock::now(), get_cpu_seconds()};
    for (const auto& [index, node] : cluster_.get_logic_nodes()) {
      std::optional<LogicStatus> status = node->find_status(&AdminClient::get_logic_status);
      while (!status && Clock::now() - sample.time < status_timeout) {
        sleep_one_interval();
        status = node->find_status(&AdminClient::get_logic_status);
      }
      sample.nodes.push_back(status ? std::move(*status) : node->admin.get_logic_status());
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
    for (const TimePoint deadline = Clock::now() + startup_timeout; !condition(); sleep_one_interval()) {
      if (Clock::now() > deadline) {
        throw std::runtime_error(
            fmt::format("timeout after {} s of waiting until {}", startup_timeout / 1s, description));
      }
    }
  }

  void run_phase(BenchmarkPhase phase, double duration_s) {
    phase_ = phase;
    for (const TimePoint start_time = Clock::now(); to_seconds(Clock::now() - start_time) < duration_s;) {
      sleep_one_interval();
    }
  }

  /// The learners feed the edges, or else the followers, or else the only node.
  void start_drivers() {
    const std::string_view feed_role = settings_.learner_count > 0 ? "learner" : "follower";
    std::vector<NodeId> feed_node_ids;
    for (const LogicStatus& node : take_sample().nodes) {
      if (node.role == feed_role || config_.logic_nodes.size() == 1) {
        feed_node_ids.push_back(node.id);
      }
    }
    check_invariant(!feed_node_ids.empty(), "no ready node has role={}", feed_role);
    const std::size_t default_thread_count =
        (size_.edge_count - 1) / edges_per_thread + 1 + (size_.player_count - 1) / players_per_thread;
    const std::size_t thread_count =
        std::min(settings_.thread_count != 0 ? settings_.thread_count : default_thread_count, size_.edge_count);
    for (std::size_t thread_index = 0; thread_index < thread_count; ++thread_index) {
      driver_results_.push_back(std::async(std::launch::async, [=, this] {
        SyntheticEdges edges(config_, profile_, city_, phase_);
        for (std::uint64_t index = thread_index; index < size_.edge_count; index += thread_count) {
          edges.add_edge(index, config_.get_logic_node(feed_node_ids[index % feed_node_ids.size()]));
        }
        return edges.drive_edges(stop_source_.get_token());
      }));
    }
  }

  [[nodiscard]] ReportJson create_report(const Sample& first, const Sample& last,
                                         const DriverStatistics& driver) const {
    const auto compute_rate = [&](auto amount, int digit_count = 0) {
      return round_decimal(static_cast<double>(amount) / to_seconds(last.time - first.time), digit_count);
    };
    ReportJson nodes = ReportJson::array();
    CommitLatency commit;
    for (std::size_t index = 0; index < last.nodes.size(); ++index) {
      const LogicStatus& before = first.nodes[index];
      const LogicStatus& after = last.nodes[index];
      commit = after.commit_latency.sample_count > commit.sample_count ? after.commit_latency : commit;
      nodes.push_back(
          {{"role", after.role},
           {"cpu_cores", compute_rate(after.cpu_seconds - before.cpu_seconds, 3)},
           {"edges", after.statistics.subscribed_edge_count},
           {"feed_bytes_per_s", compute_rate(after.statistics.feed_byte_count - before.statistics.feed_byte_count)},
           {"peer_bytes_per_s", compute_rate(after.statistics.peer_byte_count - before.statistics.peer_byte_count)},
           {"dropped_commands", after.statistics.dropped_command_count}});
    }
    const double offered_rate = compute_rate(driver.commands.input_count);
    const double applied_rate = compute_rate(last.get_newest().statistics.applied_input_count -
                                             first.get_newest().statistics.applied_input_count);
    return {{"edge_kind", "synthetic"},
            {"load", settings_.load},
            {"duration_s", settings_.duration_s},
            {"sessions", size_.player_count},
            {"crowd_sessions", size_.crowd_player_count},
            {"edges", size_.edge_count},
            {"offered_handovers_per_s", compute_rate(driver.commands.handover_count)},
            {"offered_inputs_per_s", offered_rate},
            {"applied_inputs_per_s", applied_rate},
            {"deferred_share", round_decimal(driver.deferred_share_sum / std::max<double>(driver.update_count, 1), 3)},
            {"entry_size_limit", last.get_newest().statistics.entry_size_limit},
            {"commit_latency_ms", format_percentiles(commit.p50, commit.p99, commit.p999, commit.max)},
            {"seal_to_arrival_ms", format_percentiles(driver.seal_to_arrival)},
            {"feed_bytes_per_s", compute_rate(driver.feed_byte_count)},
            {"updates_per_edge_per_s", compute_rate(driver.update_count / size_.edge_count, 1)},
            {"repeated_feed_snapshots", driver.snapshot_count},
            {"lost_connections", driver.lost_connection_count},
            {"elections", last.get_newest().consensus.term - initial_term_},
            {"has_logic_tier_kept_up", driver.update_count > 0 && applied_rate >= applied_share_min * offered_rate &&
                                           get_percentile(driver.seal_to_arrival, 99) <= arrival_time_max},
            {"has_driver_kept_up", offered_rate > 0 && get_percentile(driver.send_delay, 99) <= tick_period},
            {"driver",
             {{"threads", driver_results_.size()},
              {"cpu_cores", compute_rate(last.driver_cpu_seconds - first.driver_cpu_seconds, 3)},
              {"send_delay_ms", format_percentiles(driver.send_delay)}}},
            {"nodes", nodes},
            {"hardware", describe_hardware()}};
  }

  InterruptionGuard interruption_;
  const LogicBenchmarkSettings& settings_;
  CitySize size_;
  GameProfile profile_;
  SyntheticCity city_;
  ClusterConfig config_;
  LocalCluster cluster_;
  std::atomic<BenchmarkPhase> phase_ = BenchmarkPhase::subscribe;
  /// Before the warm-up, which is the first burst of inputs.
  std::uint64_t initial_term_ = 0;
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
