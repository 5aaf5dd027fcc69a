// The commands that run a node, for the sources that edit_source.py has changed. Its game has a second look.
#include <iostream>

#include "cli/commands.h"
#include "creatures/creatures_game.h"
#include "emulation/network_emulation.h"
#include "support/content_game.h"

int main(int argc, char** argv) {
  try {
    const auto creatures = twinrender::create_creatures_game();
    const twinrender::ContentGame game(*creatures, {1, 2});
    twinrender::CommandContext context{game};
    CLI::App app;
    twinrender::add_node_commands(app, context, twinrender::add_network_emulation);
    app.parse(argc, argv);
    return context.exit_status;
  } catch (const std::exception& error) {
    std::cerr << "error: " << error.what() << '\n';
    return 1;
  }
}
