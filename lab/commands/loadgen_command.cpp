#include <atomic>
#include <csignal>
#include <iostream>
#include <numeric>

#include "commands/lab_commands.h"
#include "daemon/cluster_admin.h"
#include "daemon/keys.h"
#include "loadgen/load_generator.h"
#include "protocol/errors.h"
#include "runtime/address_text.h"
#include "video/scaled_game.h"

namespace twinrender {
namespace {

struct LoadgenArguments {
  std::filesystem::path scenario_path;
  std::filesystem::path config_path;
  std::filesystem::path players_path;
  std::string strategy_name;
  std::optional<std::int64_t> start_unix_us;
  LoadGeneratorSettings settings;
};

void apply_cluster_config(const std::filesystem::path& config_path, LoadGeneratorSettings& settings) {
  const ClusterConfig config = complete_edges(load_cluster_config(config_path));
  for (const EdgeConfig& edge : config.edges) {
    settings.sites.push_back({edge.settings.site.id, edge.settings.site.position, resolve_address(edge.address)});
  }
  settings.token_key = load_token_keys(config.keys_directory).front();
}

/// Returns false if a signal ended the run early.
bool run_loadgen(LoadgenArguments arguments, const Game& game) {
  LoadGeneratorSettings& settings = arguments.settings;
  if (settings.name.empty() || settings.name.find('/') != std::string::npos) {
    throw InputError(fmt::format("--name \"{}\" must be a file name without '/'", settings.name));
  }
  Scenario scenario = load_scenario(arguments.scenario_path);
  if (!arguments.strategy_name.empty()) {
    const auto* name = std::ranges::find(handover_strategy_names, arguments.strategy_name);
    scenario.client.strategy = static_cast<HandoverStrategy>(name - handover_strategy_names.begin());
  }
  apply_cluster_config(arguments.config_path, settings);
  if (arguments.players_path.empty()) {
    settings.player_indexes.resize(scenario.players.size());
    std::iota(settings.player_indexes.begin(), settings.player_indexes.end(), 0);
  } else {
    settings.player_indexes = read_player_indexes(arguments.players_path, scenario.players.size());
  }
  if (arguments.start_unix_us) {
    settings.start_time = std::chrono::system_clock::time_point(std::chrono::microseconds(*arguments.start_unix_us));
  }
  settings.report_progress = [](const std::string& line) { std::cout << line << '\n' << std::flush; };

  static std::atomic<bool> is_interrupted = false;
  for (const int signal_number : {SIGINT, SIGTERM}) {
    std::signal(signal_number, [](int) { is_interrupted = true; });
  }
  settings.should_stop = [] { return is_interrupted.load(); };
  const std::uint64_t frame_count = run_load_generator(scenario, *scale_game(game, scenario.frame_scale), settings);
  // One of several generators may have no player, and their common report gives the verdict.
  if (frame_count == 0 && !is_interrupted && !arguments.start_unix_us) {
    throw std::runtime_error(fmt::format("no player displayed a frame; check that the cluster of {} is running",
                                         arguments.config_path.string()));
  }
  return !is_interrupted;
}

}  // namespace

void add_loadgen_command(CLI::App& app, CommandContext& context) {
  const auto arguments = std::make_shared<LoadgenArguments>();
  LoadGeneratorSettings& settings = arguments->settings;
  CLI::App* command = app.add_subcommand("loadgen", "Play a scenario's players against a running cluster");
  command->add_option("--scenario", arguments->scenario_path, "Scenario file")->required();
  command->add_option("--config", arguments->config_path, "Cluster configuration file")->required();
  command->add_option("--output", settings.output_directory, "Output directory")->required();
  command->add_option("--name", settings.name, "Distinguishes this generator's output files")->required();
  command->add_flag("--history", settings.is_history_enabled, "Record every frame, input and handover as CSV");
  command->add_option("--threads", settings.thread_count, "Default: from the player count and the available cores")
      ->check(CLI::Range(1, 1024));
  command->add_option("--players-file", arguments->players_path, "Play only these player indexes, one per line");
  command
      ->add_option("--first-session-id", settings.first_session_id,
                   "A session's id is this plus its player's index; default: random")
      ->check(CLI::Range(api::SessionId{1}, api::SessionId{1} << 62U));
  command->add_option("--strategy", arguments->strategy_name, "Override the scenario's handover strategy")
      ->check(CLI::IsMember(std::vector<std::string>(handover_strategy_names.begin(), handover_strategy_names.end())));
  command->add_option("--picture", settings.picture_path, "Write a PNG of one completed handover");
  command->add_option("--capture", settings.capture_directory,
                      "Write the first player's encoded streams to this directory");
  command->add_option_function<std::string>(
      "--relay", [&settings](const std::string& text) { settings.local_relay = resolve_address(text); },
      "This host's relay, as started by run --relay");
  command->add_option_function<std::vector<std::string>>(
      "--reference-relay",
      [&settings](const std::vector<std::string>& texts) {
        for (const std::string& text : texts) {
          settings.reference_relays.push_back(resolve_address(text));
        }
      },
      "The relays of hosts without edges, whose heartbeats reveal this host's stalls");
  command->add_option("--start-unix-us", arguments->start_unix_us, "Wall-clock time of scenario time 0; default: now")
      ->check(CLI::Range(std::int64_t{0}, std::int64_t{1} << 52U));
  command->callback([arguments, &context] { context.exit_status = run_loadgen(*arguments, context.game) ? 0 : 1; });
}

}  // namespace twinrender
