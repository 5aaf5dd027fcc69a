#include "loadgen/load_generator.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <sched.h>

#include <deque>
#include <fstream>
#include <future>
#include <nlohmann/json.hpp>
#include <thread>

#include "history/history_checker.h"
#include "history/history_recorder.h"
#include "history/history_tables.h"
#include "history/history_tee.h"
#include "history/previous_results.h"
#include "loadgen/player_worker.h"
#include "protocol/errors.h"
#include "protocol/time.h"
#include "runtime/heap.h"
#include "runtime/system_random.h"

namespace twinrender {
namespace {

using Clock = std::chrono::steady_clock;

/// A thread is then about a third busy, and keeps up even while it shares its core. See journal/load-generator.md.
constexpr std::size_t players_per_thread = 150;
/// Each thread watches this many other workers. See PollingLoop.
constexpr std::size_t neighbor_count_max = 3;
/// Covers the start of the threads.
constexpr Duration start_delay = 200ms;
constexpr Duration token_margin = 1h;
/// At the reference profile, with a share of its thread's buffers.
constexpr std::size_t heap_size_per_player = 128U << 10U;

std::size_t choose_thread_count(std::size_t player_count) {
  cpu_set_t cores;
  check_invariant(sched_getaffinity(0, sizeof cores, &cores) == 0, "sched_getaffinity failed with errno={}", errno);
  return std::clamp<std::size_t>((player_count + players_per_thread - 1) / players_per_thread, 1, CPU_COUNT(&cores));
}

std::filesystem::path get_summary_path(const LoadGeneratorSettings& settings) {
  return settings.output_directory / "summaries" / (settings.name + ".bin");
}

/// Returns the existing files that a load generator of the same name writes, with any number of threads.
std::vector<std::filesystem::path> list_previous_results(const LoadGeneratorSettings& settings) {
  std::vector<std::filesystem::path> paths;
  if (exists(get_summary_path(settings))) {
    paths.push_back(get_summary_path(settings));
  }
  for (const std::string_view table_prefix : player_table_prefixes) {
    const std::string prefix = fmt::format("{}{}-", table_prefix, settings.name);
    std::ranges::copy_if(list_files(settings.output_directory / "history", prefix, ".csv"), std::back_inserter(paths),
                         [&](const std::filesystem::path& path) {
                           return std::ranges::all_of(path.stem().string().substr(prefix.size()), absl::ascii_isdigit);
                         });
  }
  return paths;
}

/// A PlayerWorker with its history sinks.
class RecordedWorker {
 public:
  RecordedWorker(const PlayerWorkerSettings& worker_settings, const LoadGeneratorSettings& settings,
                 std::size_t thread_index, std::vector<std::size_t> player_indexes)
      : checker_(worker_settings.scenario) {
    HistorySink* history = &checker_;
    if (settings.is_history_enabled) {
      recorder_.emplace(worker_settings.scenario, settings.output_directory / "history",
                        fmt::format("{}-{}", settings.name, thread_index));
      history = &tee_.emplace(checker_, *recorder_);
    }
    worker_.emplace(worker_settings, std::move(player_indexes), *history);
  }

  [[nodiscard]] PollingLoop& get_loop() { return worker_->get_loop(); }
  /// This object and neighbors must outlive the thread, whose destructor makes the players leave.
  [[nodiscard]] std::jthread start_thread(std::vector<PollingLoop*> neighbors) {
    std::packaged_task<LoadGeneratorStatistics(std::stop_token)> task(
        [this, neighbors = std::move(neighbors)](const std::stop_token& stop_token) {
          return worker_->play_scenario(stop_token, neighbors);
        });
    result_ = task.get_future();
    return std::jthread(std::move(task));
  }

  [[nodiscard]] bool wait_until_finished(TimePoint deadline) const {
    return result_.wait_until(deadline) == std::future_status::ready;
  }
  /// Rethrows the worker's exception, if it has ended with one.
  void check_failure() const {
    if (wait_until_finished({})) {
      result_.get();
    }
  }
  [[nodiscard]] WorkerProgress take_progress() { return worker_->take_progress(); }

  /// Rethrows the worker's exception.
  [[nodiscard]] HistorySummary finish_history() {
    LoadGeneratorStatistics statistics = result_.get();
    HistorySummary summary = checker_.finish();
    std::vector<std::string> failures;
    if (worker_->get_shed_count_max() > 0) {
      failures.push_back(
          fmt::format("an overloaded load generator thread suspended up to {} players", worker_->get_shed_count_max()));
      summary.violations.add(Promise::history, "{}", failures.back());
    }
    if (recorder_) {
      recorder_->finish(failures);
    }
    summary.load_generator = std::move(statistics);
    return summary;
  }

 private:
  HistoryChecker checker_;
  std::optional<HistoryRecorder> recorder_;
  std::optional<HistoryTee> tee_;
  std::optional<PlayerWorker> worker_;
  std::shared_future<LoadGeneratorStatistics> result_;
};

std::string format_progress(Duration scenario_time, std::deque<RecordedWorker>& workers) {
  nlohmann::ordered_json line{{"time_s", std::round(to_seconds(scenario_time))}};
  const auto add_count = [&](const char* key, std::uint64_t count) { line[key] = line.value(key, 0UL) + count; };
  Duration lag_max{};
  for (RecordedWorker& worker : workers) {
    const WorkerProgress progress = worker.take_progress();
    add_count("active_players", progress.counters.active_player_count);
    add_count("shed_players", progress.shed_player_count);
    add_count("frames_displayed", progress.counters.frame_count);
    add_count("missed_refreshes", progress.counters.missed_refresh_count);
    add_count("completed_handovers", progress.counters.completed_handover_count);
    add_count("skipped_inputs", progress.counters.skipped_input_count);
    add_count("discarded_datagrams", progress.counters.discarded_datagram_count);
    add_count("socket_drops", progress.socket_drop_count);
    lag_max = std::max(lag_max, progress.lag_max);
  }
  line["lag_max_ms"] = static_cast<double>(lag_max / 1us) / 1000;
  return line.dump();
}

std::vector<std::jthread> start_threads(std::deque<RecordedWorker>& workers) {
  std::vector<std::jthread> threads;
  for (std::size_t index = 0; index < workers.size(); ++index) {
    std::vector<PollingLoop*> neighbors;
    for (std::size_t distance = 1; distance <= neighbor_count_max && distance < workers.size(); ++distance) {
      neighbors.push_back(&workers[(index + distance) % workers.size()].get_loop());
    }
    threads.push_back(workers[index].start_thread(std::move(neighbors)));
  }
  return threads;
}

void run_workers(const LoadGeneratorSettings& settings, TimePoint start_time, std::deque<RecordedWorker>& workers) {
  std::vector<std::jthread> threads = start_threads(workers);
  TimePoint report_time = start_time + 1s;
  for (const RecordedWorker& worker : workers) {
    while (!worker.wait_until_finished(std::min<TimePoint>(report_time, Clock::now() + 100ms))) {
      std::ranges::for_each(workers, &RecordedWorker::check_failure);
      if (settings.should_stop()) {
        std::ranges::for_each(threads, &std::jthread::request_stop);
      }
      if (const TimePoint now = Clock::now(); now >= report_time) {
        settings.report_progress(format_progress(now - start_time, workers));
        report_time = advance_on_grid(report_time, 1s, now);
      }
    }
  }
}

}  // namespace

std::uint64_t run_load_generator(const Scenario& scenario, const Game& game, const LoadGeneratorSettings& settings) {
  using std::chrono::system_clock;
  const system_clock::time_point start_time = settings.start_time.value_or(system_clock::now() + start_delay);
  if (settings.picture_path.has_parent_path()) {
    create_directories(settings.picture_path.parent_path());
  }
  keep_previous_results(list_previous_results(settings), settings.output_directory);
  reserve_heap(settings.player_indexes.size() * heap_size_per_player,
               Clock::now() + (start_time - system_clock::now()) - start_delay / 2);
  OverlapRecorder overlap_recorder;
  const PlayerWorkerSettings worker_settings{
      .scenario = scenario,
      .game = game,
      .sites = std::make_shared<const SiteList>(settings.sites),
      .token_key = settings.token_key,
      .token_expiry_unix_s = system_clock::to_time_t(start_time + from_seconds(scenario.duration_s) + token_margin),
      .first_session_id = settings.first_session_id.value_or((SystemRandom().draw<api::SessionId>() >> 2U) + 1),
      .start_time = Clock::now() + (start_time - system_clock::now()),
      .overlap_recorder = settings.picture_path.empty() ? nullptr : &overlap_recorder,
      .local_relay = settings.local_relay,
      .reference_relays = settings.reference_relays,
      .stall_probe = settings.reference_relays.empty() ? nullptr : std::make_shared<CpuStallProbe>(),
      .capture_directory = settings.capture_directory,
      .captured_player_index = settings.player_indexes.empty() ? 0 : settings.player_indexes.front()};

  const std::vector<std::size_t>& player_indexes = settings.player_indexes;
  const std::size_t thread_count =
      settings.thread_count > 0
          ? settings.thread_count
          : std::min(choose_thread_count(player_indexes.size() * scenario.estimate_frame_cost_factor()),
                     std::max<std::size_t>(player_indexes.size(), 1));
  std::deque<RecordedWorker> workers;
  for (std::vector<std::size_t>& share :
       divide_players(player_indexes, thread_count, settings.local_relay.has_value())) {
    workers.emplace_back(worker_settings, settings, workers.size(), std::move(share));
  }
  run_workers(settings, worker_settings.start_time, workers);

  HistorySummary summary;
  for (RecordedWorker& worker : workers) {
    summary.merge(worker.finish_history());
  }
  write_summary(get_summary_path(settings), summary);
  if (const auto recording = overlap_recorder.get_recording()) {
    keep_previous_file(settings.picture_path);
    write_handover_picture(settings.picture_path, get_frame_format(scenario, game, recording->player_index),
                           recording->rows, "Handover of player " + scenario.players[recording->player_index].id);
  } else if (!settings.picture_path.empty()) {
    fmt::print(stderr, "warning: no handover was recorded, so {} is not written\n", settings.picture_path.string());
  }
  return summary.frame_count;
}

std::vector<std::vector<std::size_t>> divide_players(std::span<const std::size_t> player_indexes,
                                                     std::size_t thread_count, bool has_relay) {
  std::vector<std::vector<std::size_t>> shares(thread_count);
  for (std::size_t position = 0; position < player_indexes.size(); ++position) {
    const std::size_t thread_index =
        has_relay ? position * thread_count / player_indexes.size() : position % thread_count;
    shares[thread_index].push_back(player_indexes[position]);
  }
  return shares;
}

std::vector<std::size_t> read_player_indexes(const std::filesystem::path& path, std::size_t player_count) {
  std::ifstream file(path);
  if (!file) {
    throw InputError(fmt::format("{}: cannot open the file", path.string()));
  }
  std::vector<std::size_t> player_indexes;
  std::vector<bool> is_listed(player_count);
  std::string line;
  for (std::size_t line_number = 1; std::getline(file, line); ++line_number) {
    if (absl::StripAsciiWhitespace(line).empty()) {
      continue;
    }
    std::size_t index = 0;
    if (!absl::SimpleAtoi(line, &index) || index >= player_count || is_listed[index]) {
      throw InputError(fmt::format("{}:{}: a player index must be a unique integer below player_count={}",
                                   path.string(), line_number, player_count));
    }
    is_listed[index] = true;
    player_indexes.push_back(index);
  }
  return player_indexes;
}

}  // namespace twinrender
