// The command groups. Each adds its subcommands to the application, with callbacks that run after parsing.
#pragma once

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>

#include "twinrender/game.h"

namespace twinrender {

struct NodeEnvironment;
struct NodeHooks;

struct CommandContext {
  const Game& game;
  /// A callback sets it to fail without an exception. InputError exits with 2, and any other exception with 1.
  int exit_status = 0;
};

void add_backup_commands(CLI::App& app, CommandContext& context);
void add_client_settings_command(CLI::App& app, CommandContext& context);
void add_dashboard_command(CLI::App& app, CommandContext& context);
/// extension is the NodeExtension of both node programs.
void add_node_commands(CLI::App& app, CommandContext& context, NodeHooks (*extension)(const NodeEnvironment&));
void add_keys_commands(CLI::App& app, CommandContext& context);
void add_recover_command(CLI::App& app, CommandContext& context);
void add_status_command(CLI::App& app, CommandContext& context);
void add_timeline_command(CLI::App& app, CommandContext& context);
void add_operator_commands(CLI::App& app, CommandContext& context);

/// Adds the subcommands renew and reload to the command keys.
void add_certificate_commands(CLI::App& keys);

}  // namespace twinrender
