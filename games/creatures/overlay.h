#pragma once

#include "twinrender/types.h"

namespace twinrender::creatures {

/// Draws the score and the animated reticle on a tone-mapped frame. The score stays within a quarter turn's view, since
/// a display omits the margin of a wider field_of_view.
void draw_overlay(api::Tick tick, std::uint32_t score, std::uint16_t field_of_view, std::uint8_t* frame);

}  // namespace twinrender::creatures
