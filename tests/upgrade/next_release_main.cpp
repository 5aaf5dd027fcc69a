// The commands that run a node, for the sources that edit_source.py has changed.
#include <iostream>

#include "cli/commands.h"
#include "creatures/creatures_game.h"
#include "emulation/network_emulation.h"

int main(int argc, char** argv) {
  try {
    const auto game = twinrender::create_creatures_game();
    twinrender::CommandContext context{*game};
    CLI::App app;
    twinrender::add_node_commands(app, context, twinrender::add_network_emulation);
    app.parse(argc, argv);
    return context.exit_status;
  } catch (const std::exception& error) {
    std::cerr << "error: " << error.what() << '\n';
    return 1;
  }
}
