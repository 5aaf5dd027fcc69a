// The values that the dashboard's page sends.
#pragma once

#include <string>

#include "protocol/identifiers.h"

namespace twinrender {

/// Returns 0, which no pair has, if text does not start with a tick.
[[nodiscard]] Tick parse_known_pair_tick(std::string_view text);
/// Returns the horizontal position in the frame, from 0 to 1. Throws InputError or a JSON error.
[[nodiscard]] double parse_tap_position(const std::string& body);

}  // namespace twinrender
