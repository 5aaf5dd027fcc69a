#pragma once

#include "twinrender/game.h"

namespace twinrender {

/// Returns the game's stream codec called name, or else its frame codec of that name.
[[nodiscard]] std::unique_ptr<StreamCodec> create_game_codec(const Game& game, const std::string& name);
/// The same for a stereo session.
[[nodiscard]] std::unique_ptr<StreamCodec> create_stereo_game_codec(const Game& game, const std::string& name);

}  // namespace twinrender
