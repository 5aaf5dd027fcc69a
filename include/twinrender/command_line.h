#pragma once

#include "twinrender/game.h"

namespace twinrender {

/// Runs every twinrender command for game. Call it from main(), before any thread starts.
/// Returns the exit status: 0 on success, 1 on a failure, 2 on invalid input.
int run_command_line(int argc, char** argv, const Game& game);

}  // namespace twinrender
