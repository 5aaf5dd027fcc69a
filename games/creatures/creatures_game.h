#pragma once

#include "twinrender/game.h"

namespace twinrender {

/// Returns the bundled stand-in game: players walk through a city and capture creatures by tapping.
///
/// Its codec names are those of twinrender/codecs.h. Its values of RendererSettings::defect are missing_sprite,
/// missed_tap, one_tick_behind, exposure, chroma and half_resolution, which the similarity gate must reject, and
/// pixel_noise, which it must accept.
[[nodiscard]] std::unique_ptr<Game> create_creatures_game();

}  // namespace twinrender
