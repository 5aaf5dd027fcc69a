#pragma once

#include "creatures/creatures_game.h"

namespace twinrender {

/// Returns the bundled game. Unlike those of get_tiny_game(), its frames take several datagrams.
inline const Game& get_creatures_game() {
  static const std::unique_ptr<Game> game = create_creatures_game();
  return *game;
}

}  // namespace twinrender
