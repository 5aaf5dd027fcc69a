#pragma once

#include <iostream>

#include "cli/commands.h"
#include "emulation/network_emulation.h"

namespace twinrender {

/// Like run_command_line(), but with only the commands that run a node, which next_release_objects contains.
inline int run_node_commands(int argc, char** argv, const Game& game) {
  try {
    CommandContext context{game};
    CLI::App app;
    add_node_commands(app, context, add_network_emulation);
    app.parse(argc, argv);
    return context.exit_status;
  } catch (const std::exception& error) {
    std::cerr << "error: " << error.what() << '\n';
    return 1;
  }
}

}  // namespace twinrender
