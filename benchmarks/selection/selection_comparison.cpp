// A Monte Carlo comparison of the selection policies. See journal/site-selection.md.
#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "support/selection_scenarios.h"
#include "support/selection_trial.h"

namespace twinrender {
namespace {

void compare_policies(std::string_view name, const Scenario& scenario, std::string_view id_prefix = "") {
  fmt::print("{:<34}", name);
  for (std::size_t index = 0; index < selection_policy_names.size(); ++index) {
    const SelectionFigures figures =
        SelectionTrial(scenario, static_cast<SelectionPolicy>(index)).play_players(id_prefix);
    fmt::print(" | {:7.0f} {:5.1f} {:5.1f} {:6.1f} {:6.0f}", figures.handover_count, figures.get_return_percent(),
               figures.get_overdue_percent(), figures.get_mean_distance_m(), figures.repeating_player_count);
  }
  fmt::print("\n");
}

void compare_on_families(double noise_m, std::size_t player_count, std::uint64_t seed) {
  for (const MovementFamily& family : movement_families) {
    for (const double spacing_m : {30, 100, 300, 2000}) {
      compare_policies(fmt::format("noise {} {} spacing {}", noise_m, family.name, spacing_m),
                       make_movement_scenario(family, spacing_m, noise_m, player_count, seed));
    }
  }
  for (const auto& [radius_m, speed] : {std::pair{1.0, 1.0}, {20, 1.4}, {40, 1.4}, {30, 3}, {50, 5}}) {
    const Scenario scenario = make_boundary_scenario(radius_m, speed, noise_m, player_count, seed);
    compare_policies(fmt::format("noise {} circle {} m at {} m/s", noise_m, radius_m, speed), scenario, "stay");
    compare_policies(fmt::format("noise {} leave at {} m/s", noise_m, speed), scenario, "leave");
  }
}

int run_comparison(int argc, char** argv) {
  std::vector<std::filesystem::path> paths;
  std::string id_prefix;
  std::size_t player_count = 1000;
  std::uint64_t seed = 1;
  CLI::App app("Compares the selection policies on scenario files, or on built-in families of movement.");
  app.add_option("scenarios", paths, "Scenario files");
  app.add_option("--id-prefix", id_prefix, "Play only these players of the files");
  app.add_option("--players", player_count, "Players per built-in scenario");
  app.add_option("--seed", seed, "Seed of the built-in scenarios");
  CLI11_PARSE(app, argc, argv);

  fmt::print("Per policy: handovers, returns (%), overdue (%), mean distance (m), players with 2 handovers in 30 s\n");
  fmt::print("{:<34} | {:<33}\n", "", fmt::format("{:<33}", fmt::join(selection_policy_names, " | ")));
  for (const std::filesystem::path& path : paths) {
    compare_policies(path.parent_path().filename().string(), load_scenario(path), id_prefix);
  }
  if (paths.empty()) {
    compare_on_families(5, player_count, seed);
    compare_on_families(25, player_count, seed);
  }
  return 0;
}

}  // namespace
}  // namespace twinrender

int main(int argc, char** argv) try {
  return twinrender::run_comparison(argc, argv);
} catch (const std::exception& error) {
  std::cerr << "error: " << error.what() << '\n';
  return 2;
}
