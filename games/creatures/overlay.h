#pragma once

#include "twinrender/types.h"

namespace twinrender::creatures {

/// Draws the score and the animated reticle on a tone-mapped frame.
void draw_overlay(api::Tick tick, std::uint32_t score, std::uint8_t* frame);

}  // namespace twinrender::creatures
