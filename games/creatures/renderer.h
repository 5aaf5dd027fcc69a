#pragma once

#include "twinrender/game.h"

namespace twinrender::creatures {

/// Returns a renderer without defects. It uses only integer arithmetic. Its local state is exposure, particles and a
/// luma history buffer.
[[nodiscard]] std::unique_ptr<Renderer> create_renderer(const RendererSettings& settings);

}  // namespace twinrender::creatures
