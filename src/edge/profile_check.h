#pragma once

#include "twinrender/game.h"

namespace twinrender {

/// Throws std::invalid_argument if profile's range of content versions or of compatibility ids is empty.
void check_profile_ranges(const GameProfile& profile);

}  // namespace twinrender
