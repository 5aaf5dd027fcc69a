// The commands of the test harness.
#pragma once

#include "cli/commands.h"

namespace twinrender {

void add_loadgen_command(CLI::App& app, CommandContext& context);
void add_run_command(CLI::App& app, CommandContext& context);
void add_report_command(CLI::App& app, CommandContext& context);
void add_check_command(CLI::App& app, CommandContext& context);
void add_scenario_command(CLI::App& app, CommandContext& context);
void add_simulate_command(CLI::App& app, CommandContext& context);
void add_benchmark_command(CLI::App& app, CommandContext& context);
void add_cluster_command(CLI::App& app, CommandContext& context);
void add_determinism_command(CLI::App& app, CommandContext& context);

}  // namespace twinrender
