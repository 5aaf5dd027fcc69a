#pragma once

#include "edge/edge_settings.h"

namespace twinrender {

/// Constructs an edge without a network, so that every check of a real start applies: the codec, the frame size and the
/// renderer's settings. It loads a pooled renderer only to check settings.defect. Throws InputError with the site and
/// the cause.
void check_edge_start(EdgeSettings settings, const Game& game);
[[nodiscard]] std::string describe_start_failure(const EdgeSettings& settings, std::string_view cause);

}  // namespace twinrender
