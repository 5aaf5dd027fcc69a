// The composition root: the only file that knows both the product and the test harness.
#include "twinrender/command_line.h"

#include "cli/commands.h"
#include "cli/decimal_options.h"
#include "cli/fatal_error.h"
#include "cli/standard_streams.h"
#include "commands/lab_commands.h"
#include "daemon/renderer_threads.h"
#include "emulation/network_emulation.h"
#include "protocol/errors.h"

namespace twinrender {
namespace {

constexpr int failure_status = 1;

void add_commands(CLI::App& app, CommandContext& context) {
  add_run_command(app, context);
  add_report_command(app, context);
  add_check_command(app, context);
  add_loadgen_command(app, context);
  add_scenario_command(app, context);
  add_simulate_command(app, context);
  add_benchmark_command(app, context);
  add_cluster_command(app, context);
  add_determinism_command(app, context);
  add_client_settings_command(app, context);
  add_dashboard_command(app, context);
  add_node_commands(app, context, add_network_emulation);
  add_keys_commands(app, context);
  add_status_command(app, context);
  add_timeline_command(app, context);
  add_operator_commands(app, context);
  add_backup_commands(app, context);
  add_recover_command(app, context);
  require_decimal_integers(app);
}

int report_error(const std::exception& error, int exit_status) {
  report_fatal_error(error.what());
  return exit_status;
}

int run_command(int argc, char** argv, const Game& game) {
  CLI::App app("Moves live rendering sessions between edge sites without a missed refresh.");
  app.set_version_flag("--version", fmt::format("twinrender {} ({})", TWINRENDER_VERSION, game.get_profile().name));
  app.require_subcommand(1);
  CommandContext context{game};
  add_commands(app, context);
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : invalid_input_status;
  }
  return context.exit_status;
}

int run_guarded_command(int argc, char** argv, const Game& game) {
  try {
    reserve_standard_descriptors();
    const int exit_status = run_command(argc, argv, game);
    flush_standard_output();
    return exit_status;
  } catch (const InputError& error) {
    return report_error(error, invalid_input_status);
  } catch (const std::exception& error) {
    return report_error(error, failure_status);
  }
}

}  // namespace

int run_command_line(int argc, char** argv, const Game& game) {
  const int exit_status = run_guarded_command(argc, argv, game);
  if (has_abandoned_renderer_threads()) {
    std::_Exit(exit_status);
  }
  return exit_status;
}

}  // namespace twinrender
