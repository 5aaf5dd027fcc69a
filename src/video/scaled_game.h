#pragma once

#include "twinrender/game.h"

namespace twinrender {

/// Returns game with frames of frame_scale times its default size. game must outlive the result. Throws InputError if
/// game has no such frames.
[[nodiscard]] std::shared_ptr<const Game> scale_game(const Game& game, std::uint32_t frame_scale);

}  // namespace twinrender
