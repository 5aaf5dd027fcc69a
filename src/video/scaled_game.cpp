#include "video/scaled_game.h"

#include "protocol/errors.h"

namespace twinrender {

std::shared_ptr<const Game> scale_game(const Game& game, std::uint32_t frame_scale) {
  if (frame_scale == 1) {
    return {std::shared_ptr<const Game>(), &game};
  }
  try {
    if (std::unique_ptr<Game> scaled_game = game.create_scaled_game(frame_scale)) {
      return scaled_game;
    }
  } catch (const std::invalid_argument& error) {
    throw InputError(error.what());
  }
  throw InputError(
      fmt::format("frame_scale is {}; expected 1, since {} has one frame size", frame_scale, game.get_profile().name));
}

}  // namespace twinrender
