// The commands that play a scenario and judge the result: run, report and check.
#include <fmt/format.h>

#include <set>

#include "commands/lab_commands.h"
#include "history/definitions.h"
#include "history/history_replay.h"
#include "history/history_tables.h"
#include "history/report_format.h"
#include "loadgen/player_context.h"
#include "protocol/errors.h"
#include "runner/host_run.h"
#include "runner/interruption.h"
#include "runner/run_report.h"
#include "runner/scenario_clock.h"

namespace twinrender {
namespace {

namespace fs = std::filesystem;

constexpr int signal_status_base = 128;

struct RunOptions {
  RunSettings settings;
  fs::path output_directory;
  fs::path hosts_path;
  std::string host_name;
  std::int64_t start_unix_s = 0;
  DistributedRunSettings distributed;
};

DistributedRunSettings load_distributed_settings(const RunOptions& options) {
  DistributedRunSettings settings = options.distributed;
  settings.hosts = load_hosts(options.hosts_path);
  settings.host_index = get_host_index(settings.hosts, options.host_name, options.hosts_path);
  settings.start_unix_us = options.start_unix_s * second_us;
  if (!settings.should_resume && settings.start_unix_us <= ScenarioClock::get_unix_time_us()) {
    throw InputError(fmt::format("--start-unix-s {} has passed", options.start_unix_s));
  }
  if (settings.data_directory.empty()) {
    settings.data_directory = fs::temp_directory_path();
  }
  return settings;
}

/// Returns the exit status.
int publish_report(const OutputDirectory& output, const OutputLayout& run, const RunReport& report) {
  output.publish_run(run);
  fmt::print("{}Report           {} and {}\n{}", report.figures_text, output.get_report_path().string(),
             output.get_report_page_path().string(), report.verdict_text);
  return report.have_promises_held ? 0 : 1;
}

int execute_run(const RunOptions& options, const Game& game) try {
  RunSettings settings = options.settings;
  settings.program = fs::read_symlink("/proc/self/exe");
  const Scenario scenario = load_scenario(settings.scenario_path);
  check_stereo_support(scenario, game);
  settings.scenario_digest = compute_scenario_digest(settings.scenario_path);
  if (!options.hosts_path.empty()) {
    settings.distributed = load_distributed_settings(options);
  }
  const OutputDirectory output(options.output_directory);
  if (!settings.distributed) {
    const OutputLayout run = output.begin_run(settings.scenario_path);
    if (settings.is_history_enabled) {
      // The user may edit the original during the run.
      run.copy_scenario(settings.scenario_path);
      settings.scenario_path = run.get_scenario_path();
    }
    std::ignore = run_host(scenario, settings, run);  // The report includes the failures.
    return publish_report(
        output, run, report_run(scenario, settings.scenario_path, settings.scenario_digest, run, std::array{run}, {}));
  }
  // `report` and --resume read the checkpoints of a killed host, so a host writes to the output directory itself.
  if (!options.distributed.should_resume) {
    output.publish_run(output.begin_run(settings.scenario_path));
  }
  const std::vector<std::string> failures = run_host(scenario, settings, output);
  fmt::print("Host {} finished with {} failures.\n", options.host_name, failures.size());
  for (const std::string& failure : failures) {
    fmt::print("{}\n", failure);
  }
  return failures.empty() ? 0 : 1;
} catch (const Interrupted& interruption) {
  fmt::print(stderr, "Interrupted; every process of the run is stopped.\n");
  return signal_status_base + interruption.signal_number;
}

void add_distributed_options(CLI::App& command, RunOptions& options) {
  CLI::Option* hosts = command.add_option("--hosts", options.hosts_path, "Host list, to run one host's share");
  for (CLI::Option* option :
       {command.add_option("--host", options.host_name, "This host's name in the list"),
        command.add_option("--keys", options.distributed.keys_directory, "Keys directory, equal on all hosts"),
        command.add_option("--start-unix-s", options.start_unix_s, "Scenario time 0, equal on all hosts")
            ->check(CLI::Range(std::int64_t{1}, std::int64_t{1} << 33U))}) {
    hosts->needs(option->needs(hosts));
  }
  command.add_option("--data-directory", options.distributed.data_directory, "For logic data; default: $TMPDIR")
      ->needs(hosts);
  command
      .add_flag("--relay", options.distributed.is_relay_enabled,
                "Bundle the players' datagrams between hosts; equal on all hosts")
      ->needs(hosts);
  command.add_flag("--resume", options.distributed.should_resume, "Restart this host's nodes on their existing data")
      ->needs(hosts);
}

struct ReportOptions {
  fs::path scenario_path;
  fs::path output_directory;
  std::vector<fs::path> host_directories;
  fs::path faults_path;
};

int execute_report(const ReportOptions& options) {
  const Scenario scenario = load_scenario(options.scenario_path);
  const std::vector<FaultRecord> faults =
      options.faults_path.empty() ? std::vector<FaultRecord>{} : read_faults(options.faults_path);
  std::set<fs::path> directories{fs::weakly_canonical(options.output_directory)};
  std::vector<OutputLayout> host_outputs;
  for (const fs::path& directory : options.host_directories) {
    if (!directories.insert(fs::canonical(directory)).second) {
      throw InputError(fmt::format("{} is repeated, or is the output directory", directory.string()));
    }
    host_outputs.push_back({directory});
  }
  const OutputDirectory output(options.output_directory);
  const OutputLayout run = output.begin_run(options.scenario_path);
  return publish_report(output, run,
                        report_run(scenario, options.scenario_path, compute_scenario_digest(options.scenario_path), run,
                                   host_outputs, faults));
}

struct CheckOptions {
  OutputLayout output;
  fs::path scenario_path;
  bool requires_guards = false;
  bool requires_real_conditions_guards = false;
  bool prints_json = false;
};

int execute_check(const CheckOptions& options) {
  const fs::path history_directory = options.output.get_history_directory();
  if (!fs::is_directory(history_directory)) {
    throw InputError(fmt::format("{} does not exist; record it with `run --history`", history_directory.string()));
  }
  const Scenario scenario =
      load_scenario(options.scenario_path.empty() ? options.output.get_scenario_path() : options.scenario_path);
  const Evaluation evaluation = evaluate_recorded_history(scenario, history_directory);
  fmt::print("{}", options.prints_json ? serialize_report(format_evaluation_json(evaluation))
                                       : format_figures_text(evaluation) + format_verdict_text(evaluation.violations));
  const std::vector<std::string_view> missed_guards = list_missed_guards(
      options.requires_real_conditions_guards ? evaluation.real_conditions_guards : evaluation.guards);
  if ((options.requires_guards || options.requires_real_conditions_guards) && !missed_guards.empty()) {
    fmt::print(stderr, "These guards did not pass: {}\n", fmt::join(missed_guards, ", "));
    return 1;
  }
  return evaluation.violations.is_empty() ? 0 : 1;
}

}  // namespace

void add_run_command(CLI::App& app, CommandContext& context) {
  const auto options = std::make_shared<RunOptions>();
  RunSettings& settings = options->settings;
  CLI::App& command = *app.add_subcommand("run", "Play a scenario on real processes and check the promises");
  command.add_option("scenario", settings.scenario_path, "Scenario file")->required();
  command.add_option("--output", options->output_directory, "Output directory")->required();
  command.add_flag("--history", settings.is_history_enabled, "Record every frame, input and handover as CSV");
  command.add_option("--strategy", settings.strategy, "Override the scenario's handover strategy")
      ->check(CLI::IsMember(std::vector<std::string>(handover_strategy_names.begin(), handover_strategy_names.end())));
  command.add_option("--picture", settings.picture_path, "Draw one handover into this PNG file");
  command.add_option("--capture", settings.capture_directory,
                     "Write the first player's encoded streams to this directory");
  command.add_option("--loadgen-threads", settings.loadgen_thread_count, "Threads of the load generator")
      ->check(CLI::Range(1, 1024));
  add_distributed_options(command, *options);
  command.callback([options, &context] { context.exit_status = execute_run(*options, context.game); });
}

void add_report_command(CLI::App& app, CommandContext& context) {
  const auto options = std::make_shared<ReportOptions>();
  CLI::App& command = *app.add_subcommand("report", "Merge the results of a run on several hosts");
  command.add_option("scenario", options->scenario_path, "Scenario file")->required();
  command.add_option("host_directories", options->host_directories, "The output directory of each host")
      ->required()
      ->check(CLI::ExistingDirectory);
  command.add_option("--output", options->output_directory, "Output directory")->required();
  command.add_option("--faults", options->faults_path, "CSV of the faults that were made from outside");
  command.callback([options, &context] { context.exit_status = execute_report(*options); });
}

void add_check_command(CLI::App& app, CommandContext& context) {
  const auto options = std::make_shared<CheckOptions>();
  CLI::App& command = *app.add_subcommand("check", "Check a recorded history against the promises");
  command.add_option("directory", options->output.root, "Output directory of `run --history`")->required();
  command.add_option("--scenario", options->scenario_path, "Scenario file; default: the run's copy");
  CLI::Option* guards =
      command.add_flag("--guards", options->requires_guards, "Also require the guards for the reference link");
  command
      .add_flag("--real-guards", options->requires_real_conditions_guards,
                "Also require the guards for real conditions")
      ->excludes(guards);
  command.add_flag("--json", options->prints_json, "Print every figure as JSON");
  command.callback([options, &context] { context.exit_status = execute_check(*options); });
}

}  // namespace twinrender
