#include <iostream>
#include <thread>

#include "commands/lab_commands.h"
#include "history/fault_schedule.h"
#include "history/history_recorder.h"
#include "history/history_tables.h"
#include "history/report_format.h"
#include "protocol/errors.h"
#include "runner/scenario_cluster.h"
#include "simulator/random_simulation.h"
#include "simulator/simulated_cluster.h"

namespace twinrender {
namespace {

constexpr std::size_t seed_count_max = 1'000'000;

const std::map<std::string, PlantedBug> planted_bugs(planted_bug_names.begin(), planted_bug_names.end());

struct SimulateArguments {
  std::optional<std::uint64_t> seed;
  std::size_t seed_count = 1;
  std::size_t voter_count = SimulationSettings{}.voter_count;
  std::size_t job_count = std::max(1U, std::thread::hardware_concurrency());
  std::string bug_name;
  bool is_verbose = false;
  bool should_replace_files = false;
  std::string scenario_path;
  std::filesystem::path history_directory;

  [[nodiscard]] PlantedBug get_planted_bug() const {
    return bug_name.empty() ? PlantedBug::none : planted_bugs.at(bug_name);
  }
  [[nodiscard]] std::ostream* get_log_stream() const { return is_verbose ? &std::cout : nullptr; }
};

/// Returns whether every seed passed.
bool simulate_seeds(const SimulateArguments& arguments) {
  const SimulationSettings settings{arguments.seed.value_or(1), arguments.voter_count, arguments.get_planted_bug(),
                                    arguments.get_log_stream()};
  SimulationResult total;
  std::size_t failure_count = 0;
  std::uint64_t seed = settings.seed;
  std::uint64_t slowest_seed = seed;
  for (const SimulationResult& result :
       run_random_simulations(settings, arguments.seed_count, arguments.is_verbose ? 1 : arguments.job_count)) {
    if (!result.failure.empty()) {
      ++failure_count;
      fmt::print("seed {} failed: {}\n  replay: twinrender simulate --seed {} --voters {}{}{} --verbose\n", seed,
                 result.failure, seed, settings.voter_count, arguments.bug_name.empty() ? "" : " --plant ",
                 arguments.bug_name);
    }
    if (result.recovery_max_ms > total.recovery_max_ms) {
      total.recovery_max_ms = result.recovery_max_ms;
      slowest_seed = seed;
    }
    ++seed;
    total.trace_hash = std::rotl(total.trace_hash, 1) ^ result.trace_hash;
    total.simulated_s += result.simulated_s;
    total.frame_count += result.frame_count;
    total.handover_count += result.handover_count;
    total.frozen_handover_count += result.frozen_handover_count;
    total.recovery_count += result.recovery_count;
    total.quorum_loss_count += result.quorum_loss_count;
    for (const auto& [name, count] : result.event_counts) {
      total.event_counts[name] += count;
    }
  }
  for (const auto& [name, count] : total.event_counts) {
    fmt::print("{:>8} {}\n", count, name);
  }
  fmt::print(
      "Simulated {:.0f} s on {} voters: {} frames, {} handovers ({} with a freeze), {} gaps after edge faults (at most "
      "{:.0f} ms, with seed {}), {} quorum losses\ntrace hash {:016x}\n{} of {} seeds failed\n",
      total.simulated_s, settings.voter_count, total.frame_count, total.handover_count, total.frozen_handover_count,
      total.recovery_count, total.recovery_max_ms, slowest_seed, total.quorum_loss_count, total.trace_hash,
      failure_count, arguments.seed_count);
  return failure_count == 0;
}

void check_no_table_exists(const std::filesystem::path& history_directory) {
  std::vector<std::string_view> prefixes{"faults", "site_load"};
  prefixes.insert(prefixes.end(), player_table_prefixes.begin(), player_table_prefixes.end());
  for (const std::string_view prefix : prefixes) {
    if (const auto paths = list_files(history_directory, prefix, ".csv"); !paths.empty()) {
      throw InputError(fmt::format("{} exists; pass another directory to --history, or --force to replace it",
                                   paths.front().string()));
    }
  }
}

/// Returns whether every promise held.
bool simulate_scenario(const SimulateArguments& arguments, const Game& game) {
  Scenario scenario = load_scenario(arguments.scenario_path);
  check_scenario_edges(scenario, game);
  scenario.seed = arguments.seed.value_or(scenario.seed);
  std::optional<HistoryRecorder> recorder;
  if (!arguments.history_directory.empty()) {
    if (!arguments.should_replace_files) {
      check_no_table_exists(arguments.history_directory);
    }
    recorder.emplace(scenario, arguments.history_directory, "simulated");
  }
  SimulatedCluster cluster(scenario, game,
                           {.planted_bug = arguments.get_planted_bug(),
                            .state_check_interval = ticks_per_second,
                            .history = recorder ? &*recorder : nullptr,
                            .log_stream = arguments.get_log_stream()});
  cluster.run_to_end();
  // `run` and `check` judge the gaps by the same records.
  std::vector<FaultRecord> edge_faults = cluster.get_fault_records();
  std::erase_if(edge_faults, [](const FaultRecord& fault) { return !fault.target.starts_with(edge_target_prefix); });
  Evaluation evaluation = cluster.evaluate_run(std::move(edge_faults));
  check_fault_count(scenario, cluster.get_fault_records().size(), evaluation.violations);
  check_node_returns(scenario, cluster.get_fault_records(), evaluation.violations);
  if (recorder) {
    recorder->finish();
    write_faults(arguments.history_directory / "faults.csv", cluster.get_fault_records());
    write_site_loads(arguments.history_directory / "site_load.csv", cluster.get_site_loads());
  }
  fmt::print("All figures are simulated, in virtual time.\n{}trace hash {:016x}\n{}", format_figures_text(evaluation),
             cluster.get_context().trace.get_hash(), format_verdict_text(evaluation.violations));
  return evaluation.violations.is_empty();
}

}  // namespace

void add_simulate_command(CLI::App& app, CommandContext& context) {
  CLI::App* command = app.add_subcommand("simulate", "Run a whole cluster in virtual time, with random faults");
  const auto arguments = std::make_shared<SimulateArguments>();
  command->add_option("--seed", arguments->seed, "The first seed (default: 1, or the scenario's)")
      ->check(CLI::NonNegativeNumber);
  CLI::Option* scenario = command->add_option("--scenario", arguments->scenario_path,
                                              "Play this scenario file and its faults instead, and print the report");
  command
      ->add_option("--history", arguments->history_directory, "Write the scenario's history tables into this directory")
      ->needs(scenario);
  command->add_flag("--force", arguments->should_replace_files, "Let --history replace existing tables")
      ->needs(scenario);
  command->add_option("--seeds", arguments->seed_count, "Number of consecutive seeds")
      ->check(CLI::Range(std::size_t{1}, seed_count_max))
      ->excludes(scenario);
  command->add_option("--voters", arguments->voter_count, "Number of logic voters")
      ->check(CLI::Range(3, 6))
      ->excludes(scenario);
  command->add_option("--jobs", arguments->job_count, "Number of threads (default: one per core)")
      ->check(CLI::Range(1, 1024));
  command->add_option("--plant", arguments->bug_name, "Plant one bug, to see the simulator detect it")
      ->check(CLI::IsMember(planted_bugs));
  command->add_flag("--verbose", arguments->is_verbose, "Print every fault, election, attempt and gap");
  command->callback([arguments, &context] {
    const bool has_passed =
        arguments->scenario_path.empty() ? simulate_seeds(*arguments) : simulate_scenario(*arguments, context.game);
    context.exit_status = has_passed ? 0 : 1;
  });
}

}  // namespace twinrender
