#pragma once

#include "imaging/eyes.h"

namespace twinrender {

/// The eyes of a simulated stereo player: 64 mm apart, with 54 degrees outwards, 40 inwards, 44 up and 55 down.
inline constexpr Eyes headset_eyes{{.right_mm = -32, .field_of_view = {-9830, 7282, 8010, -10'012}},
                                   {.right_mm = 32, .field_of_view = {-7282, 9830, 8010, -10'012}}};

}  // namespace twinrender
