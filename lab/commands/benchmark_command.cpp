#include "commands/lab_commands.h"
#include "runner/logic_benchmark/logic_benchmark.h"

namespace twinrender {

void add_benchmark_command(CLI::App& app, CommandContext& context) {
  const auto settings = std::make_shared<LogicBenchmarkSettings>();
  settings->parent_directory = ".";
  CLI::App* command = app.add_subcommand("benchmark", "Measure one tier alone")
                          ->require_subcommand(1)
                          ->add_subcommand("logic", "Drive logic processes on loopback with synthetic edges");
  command->option_defaults()->always_capture_default();
  command->add_option("--load", settings->load, "Multiple of 40,000 sessions at 300 sites, with a crowd of 5,000")
      ->check(CLI::Range(0.001, 50.0));
  command->add_option("--duration", settings->duration_s, "Measured seconds")->check(CLI::Range(1.0, 3600.0));
  command->add_option("--voters", settings->voter_count, "Number of voters")->check(CLI::IsMember({1, 3, 5, 7}));
  command->add_option("--learners", settings->learner_count, "Number of learners, which then feed all edges")
      ->check(CLI::Range(0, 32));
  command->add_option("--edges", settings->edge_count, "Number of edges that share the sites; 0 for one per site")
      ->check(CLI::Range(0, 15'000));
  command->add_option("--threads", settings->thread_count, "Number of driver threads; 0 to follow the load")
      ->check(CLI::Range(0, 256));
  command->add_option("--data-directory", settings->parent_directory, "Where the nodes keep their temporary data");
  command->callback([&context, settings] {
    settings->program = std::filesystem::read_symlink("/proc/self/exe");
    std::puts(run_logic_benchmark(*settings, context.game).dump(2).c_str());
  });
}

}  // namespace twinrender
