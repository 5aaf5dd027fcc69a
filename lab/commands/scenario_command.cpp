#include <fmt/format.h>

#include <algorithm>

#include "commands/lab_commands.h"
#include "protocol/errors.h"
#include "runner/scenario_cluster.h"
#include "scenario/generator/generator.h"
#include "scenario/scenario_limits.h"
#include "scenario/site_load.h"

namespace twinrender {
namespace {

using namespace scenario_limits;

struct GenerateArguments {
  GeneratorOptions options;
  std::string preset_name;
  std::filesystem::path output_directory;
  bool is_forced = false;
};

void print_summary(const Scenario& scenario) {
  std::size_t waypoint_count = 0;
  double distance_m = 0;
  double tap_count = 0;
  for (const ScenarioPlayer& player : scenario.players) {
    waypoint_count += player.waypoints.size();
    for (std::size_t index = 1; index < player.waypoints.size(); ++index) {
      distance_m += get_distance_m(player.waypoints[index - 1].position, player.waypoints[index].position);
    }
    for (const TapInterval& interval : player.taps) {
      const double start_s = std::max(interval.start_s, player.waypoints.front().time_s);
      const double end_s = std::min({interval.end_s, player.waypoints.back().time_s, scenario.duration_s});
      tap_count += std::max(end_s - start_s, 0.0) * interval.taps_per_s;
    }
  }
  std::uint64_t session_capacity = 0;
  for (const ScenarioSite& site : scenario.sites) {
    session_capacity += site.max_sessions;
  }
  const std::vector<std::uint32_t> server_loads = estimate_peak_loads(scenario);
  std::vector<std::uint32_t> peak_loads;
  std::ranges::transform(group_servers(scenario), std::back_inserter(peak_loads),
                         [&](const auto& server_indexes) { return server_loads[server_indexes.front()]; });
  std::ranges::sort(peak_loads);

  fmt::print("scenario   {:?}, seed {}, {} s with {} s of warm-up, {} logic voters\n", scenario.name, scenario.seed,
             scenario.duration_s, scenario.warmup_s, scenario.logic_voters);
  fmt::print("sites      {}, with {} servers and room for {} sessions\n", peak_loads.size(), scenario.sites.size(),
             session_capacity);
  fmt::print("peak load  {} players at the median site, {} at the busiest\n", peak_loads[peak_loads.size() / 2],
             peak_loads.back());
  fmt::print("players    {}, with {} waypoints over {:.0f} m, and {:.0f} expected taps\n", scenario.players.size(),
             waypoint_count, distance_m, tap_count);
  fmt::print("events     {} link events, {} faults\n", scenario.link_events.size(), scenario.faults.size());
}

void run_generate(const CLI::App& command, GenerateArguments& arguments) {
  const auto preset =
      static_cast<Preset>(std::ranges::find(preset_names, arguments.preset_name) - preset_names.begin());
  const auto check_flag = [&](const std::string& flag, bool is_applicable) {
    if (command.count(flag) > 0 && !is_applicable) {
      throw InputError(fmt::format("{} does not apply to the {} preset", flag, arguments.preset_name));
    }
  };
  for (const char* flag : {"--churn", "--handovers-per-s"}) {
    check_flag(flag, preset != Preset::arrival_burst && preset != Preset::boundary);
  }
  check_flag("--suburbs", preset == Preset::rush_hour || preset == Preset::crowd_event);
  check_flag("--event-players", preset == Preset::crowd_event);
  check_flag("--cpu-limited", preset == Preset::arrival_burst);
  arguments.options.preset = preset;
  const std::filesystem::path path =
      write_generated_scenario(arguments.options, arguments.output_directory, arguments.is_forced);
  print_summary(load_scenario(path));
  fmt::print("written to {}\n", path.string());
}

/// Unlike CLI::Range, it refuses NaN.
CLI::Validator make_seconds_validator(double minimum_s) {
  return {[minimum_s](const std::string& text) {
            const double value = std::strtod(text.c_str(), nullptr);
            return value >= minimum_s && value <= time_max_s
                       ? ""
                       : fmt::format("{} is not in the range {} to {}", text, minimum_s, time_max_s);
          },
          fmt::format("SECONDS in [{} - {}]", minimum_s, time_max_s)};
}

void add_generate_command(CLI::App& parent) {
  const auto arguments = std::make_shared<GenerateArguments>();
  GeneratorOptions& options = arguments->options;
  CLI::App* command = parent.add_subcommand("generate", "Write a scenario from a preset");
  const auto make_range = [](std::int64_t minimum, std::int64_t maximum) { return CLI::Range(minimum, maximum); };
  command->add_option("preset", arguments->preset_name, "The kind of traffic")
      ->required()
      ->check(CLI::IsMember(std::vector<std::string>(preset_names.begin(), preset_names.end())));
  command->add_option("--output", arguments->output_directory, "Directory for scenario.toml and its tables")
      ->required();
  command->add_flag("--force", arguments->is_forced, "Also replace files that were edited or not generated");
  command->add_option("--players", options.player_count, "Number of players")->check(make_range(1, player_count_max));
  command->add_option("--seed", options.seed, "Random seed")
      ->check(make_range(0, std::numeric_limits<std::int64_t>::max()))
      ->capture_default_str();
  command->add_option("--sites", options.sites_path, "CSV of site positions: latitude,longitude");
  command->add_option("--routes", options.tram_routes_path, "CSV of tram routes: route_id,latitude,longitude");
  command->add_option("--train-routes", options.train_routes_path,
                      "CSV of railway lines, with the columns of --routes");
  command->add_option("--site-count", options.site_count, "Number of sites; by default one per 133 players")
      ->check(make_range(2, site_count_max));
  command
      ->add_option("--players-per-server", options.players_per_server,
                   "Give each site one server per this many players at its peak")
      ->check(make_range(1, session_count_max));
  command->add_option("--duration", options.duration_s, "Length of the run")->check(make_seconds_validator(10));
  command->add_option("--logic-voters", options.logic_voters, "Number of logic voters")
      ->check(make_range(1, logic_voter_count_max))
      ->capture_default_str();
  command->add_option("--logic-learners", options.logic_learners, "Number of logic nodes that only feed edges")
      ->check(make_range(0, logic_learner_count_max));
  command->add_option("--suburbs", options.suburb_count, "Divide the city into suburbs that no vehicle leaves")
      ->check(make_range(1, site_count_max));
  command
      ->add_option("--handovers-per-s", options.handovers_per_s,
                   "Add vehicles up to this rate; by default 0.013 per player")
      ->check(make_range(1, player_count_max))
      ->excludes("--suburbs");
  command->add_option("--churn", options.churn_session_s, "Replace players constantly; the mean session length")
      ->check(make_seconds_validator(5));
  command
      ->add_option("--event-players", options.event_player_count, "crowd-event: players at the event; by default 1/8")
      ->check(make_range(0, player_count_max));
  CLI::Option* cpu_limited = command->add_flag("--cpu-limited", options.is_cpu_limited,
                                               "arrival-burst: CPU limits the site, not max_sessions");
  command->add_option("--render-extra-cost", options.render_extra_cost, "Extra work per frame there, in about 1 µs")
      ->check(make_range(0, render_extra_cost_max))
      ->needs(cpu_limited)
      ->capture_default_str();
  command->add_flag("--serial-cost", options.is_cost_serial, "That work is a serial computation, not drawing")
      ->needs(cpu_limited);
  command->callback([command, arguments] { run_generate(*command, *arguments); });
}

}  // namespace

void add_scenario_command(CLI::App& app, CommandContext& context) {
  CLI::App* command = app.add_subcommand("scenario", "Generate and validate scenarios")->require_subcommand(1);
  add_generate_command(*command);

  const auto path = std::make_shared<std::filesystem::path>();
  CLI::App* validate = command->add_subcommand("validate", "Check a scenario and print a summary");
  validate->add_option("file", *path, "The scenario's TOML file")->required();
  validate->callback([path, &context] {
    const Scenario scenario = load_scenario(*path);
    check_scenario_edges(scenario, context.game);
    print_summary(scenario);
  });
}

}  // namespace twinrender
