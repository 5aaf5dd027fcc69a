// The commands that run a node, for the sources that edit_source.py has changed. Its game has a second look.
#include "creatures/creatures_game.h"
#include "support/content_game.h"
#include "upgrade/node_commands.h"

int main(int argc, char** argv) {
  const auto creatures = twinrender::create_creatures_game();
  return twinrender::run_node_commands(argc, argv, twinrender::ContentGame(*creatures, {1, 2}));
}
