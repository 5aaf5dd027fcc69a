#include <unistd.h>

#include "commands/lab_commands.h"
#include "daemon/edge_start_check.h"
#include "determinism/determinism_check.h"
#include "determinism/input_stream.h"
#include "protocol/errors.h"

namespace twinrender {
namespace {

struct DeterminismArguments {
  std::filesystem::path scenario_path;
  std::uint64_t seed = 1;
  std::size_t player_count = 32;
  std::uint32_t duration_s = 60;
  std::size_t rendered_player_count = 4;
  std::filesystem::path output_path;
  std::filesystem::path reference_path;
  std::filesystem::path picture_path;
  std::optional<std::string> codec_name;
  bool is_forced = false;
  bool is_stereo = false;
};

bool has_checksums(const std::filesystem::path& path, const ChecksumList& checksums) {
  try {
    return read_checksums(path) == checksums;
  } catch (const InputError&) {
    return false;
  }
}

/// An existing file may be the only record of another build's checksums.
void write_output(const DeterminismResult& result, const DeterminismArguments& arguments) {
  const std::filesystem::path& path = arguments.output_path;
  if (!arguments.is_forced && is_regular_file(path) && file_size(path) > 0 && !has_checksums(path, result.checksums)) {
    throw InputError(fmt::format(
        "{}: the file does not hold this run's checksums; check it with --compare, or replace it with --force",
        path.string()));
  }
  write_checksums(result.checksums, path, result.versions);
}

std::filesystem::path create_temporary_picture() {
  constexpr std::string_view extension = ".png";
  std::string path = std::filesystem::temp_directory_path() / fmt::format("twinrender-difference-XXXXXX{}", extension);
  const int descriptor = mkstemps(path.data(), extension.size());
  if (descriptor < 0) {
    throw std::system_error(errno, std::generic_category(), "cannot create " + path);
  }
  close(descriptor);
  return path;
}

void report_frame_difference(const FrameDifference& difference, const std::filesystem::path& picture_path) {
  if (difference.gate_failure) {
    fmt::print("the gate rejects these frames: {}\n", describe_gate_failure(*difference.gate_failure));
  } else {
    fmt::print("the gate accepts these frames\n");
  }
  const std::filesystem::path path = picture_path.empty() ? create_temporary_picture() : picture_path;
  draw_frame_difference(difference).write_png(path);
  fmt::print("{} shows both frames, their differences in red and their masks in blue\n", path.string());
}

/// Returns the exit status.
int run_determinism_check(const Game& game, const DeterminismArguments& arguments) {
  const bool has_reference = !arguments.reference_path.empty();
  const ChecksumList reference = has_reference ? read_checksums(arguments.reference_path) : ChecksumList{};
  if (has_reference && exists(arguments.output_path) && equivalent(arguments.output_path, arguments.reference_path)) {
    throw InputError(fmt::format("--output would replace the reference {}", arguments.reference_path.string()));
  }
  if (!arguments.is_forced && exists(arguments.picture_path)) {
    throw InputError(fmt::format("{}: the file exists; replace it with --force", arguments.picture_path.string()));
  }
  Scenario scenario = arguments.scenario_path.empty()
                          ? create_plaza_scenario(arguments.seed, arguments.player_count, arguments.duration_s)
                          : load_scenario(arguments.scenario_path);
  scenario.stereo_percent = arguments.is_stereo ? 100 : scenario.stereo_percent;
  EdgeSettings settings;
  settings.site.id = "determinism";
  settings.codec_name = arguments.codec_name.value_or(scenario.codec_name);
  check_edge_start(settings, game);
  const DeterminismResult result = check_determinism(game, scenario, arguments.rendered_player_count);
  // A build that adds a version must still compute the reference's versions alike.
  const GameVersions reference_versions =
      has_reference ? read_game_versions(arguments.reference_path) : result.versions;
  const DeterminismResult compared =
      reference_versions == result.versions || result.divergence
          ? result
          : check_determinism(game, scenario, arguments.rendered_player_count, reference_versions);
  const auto divergence = compared.divergence ? compared.divergence : find_divergence(compared.checksums, reference);
  if (divergence) {
    fmt::print(
        "{} diverged at tick {} {}\n", divergence->part, divergence->tick,
        compared.divergence ? "between two replicas in this process" : "from " + arguments.reference_path.string());
  }
  if (compared.frame_difference) {
    report_frame_difference(*compared.frame_difference, arguments.picture_path);
  }
  if (!arguments.output_path.empty()) {
    write_output(result, arguments);
  }
  if (divergence) {
    return 1;
  }
  if (has_reference && reference.size() != result.checksums.size()) {
    throw InputError(fmt::format("{} has {} ticks, and this run has {}", arguments.reference_path.string(),
                                 reference.size(), result.checksums.size()));
  }
  fmt::print("state and frames are equal in all {} ticks of {} players{}\n", result.checksums.size(),
             scenario.players.size(), has_reference ? ", and match " + arguments.reference_path.string() : "");
  std::vector<std::string_view> uncalled_names = result.uncalled_function_names;
  uncalled_names.emplace_back("the renderer's advance and second renderings");
  fmt::print("inputs and backend commands had only the payloads of encode_move and encode_tap\n");
  fmt::print("not called: {}\n", fmt::join(uncalled_names, ", "));
  if (game.get_profile().content_version_min < result.versions.content_version) {
    fmt::print("content versions below {} are rendered only to match a --compare file\n",
               result.versions.content_version);
  }
  if (result.has_cosmetic_masks) {
    fmt::print("frames with a cosmetic mask were compared outside it, and only within this run\n");
  }
  return 0;
}

}  // namespace

void add_determinism_command(CLI::App& app, CommandContext& context) {
  const auto arguments = std::make_shared<DeterminismArguments>();
  CLI::App* command = app.add_subcommand("determinism", "Replay inputs twice, and report the first divergent tick");
  CLI::Option* scenario =
      command->add_option("--scenario", arguments->scenario_path, "Take the inputs from this scenario");
  const auto add_number = [&](const char* name, auto& value, const char* description) {
    return command->add_option(name, value, description)->capture_default_str();
  };
  add_number("--seed", arguments->seed, "Random seed")->excludes(scenario);
  add_number("--players", arguments->player_count, "Number of players")
      ->check(CLI::Range(1, 10'000))
      ->excludes(scenario);
  add_number("--duration", arguments->duration_s, "Seconds of game time")
      ->check(CLI::Range(1, 3600))
      ->excludes(scenario);
  add_number("--rendered-players", arguments->rendered_player_count, "Number of players whose frames are compared")
      ->check(CLI::Range(0, 10'000));
  command
      ->add_option("--codec", arguments->codec_name,
                   "An edge must start with this codec; default: the scenario's or the game's")
      ->type_name("NAME");
  command->add_flag("--stereo", arguments->is_stereo, "Render every compared player in stereo");
  command->add_option("--output", arguments->output_path, "Write the checksums of every tick to this file");
  command->add_option("--picture", arguments->picture_path,
                      "Draw divergent frames into this PNG file; default: a temporary file");
  command->add_flag("--force", arguments->is_forced,
                    "Replace a --picture file, or an --output file that has other content");
  command->add_option("--compare", arguments->reference_path, "Compare with the --output of another build or machine");
  command->callback([&context, arguments] { context.exit_status = run_determinism_check(context.game, *arguments); });
}

}  // namespace twinrender
