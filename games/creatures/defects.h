#pragma once

#include <string_view>

#include "twinrender/game.h"

namespace twinrender::creatures {

/// Returns renderer with the named defect, or unchanged if name is empty. Throws std::invalid_argument if name is
/// unknown.
[[nodiscard]] std::unique_ptr<Renderer> add_defect(std::unique_ptr<Renderer> renderer, std::string_view name,
                                                   const FrameFormat& format);

}  // namespace twinrender::creatures
