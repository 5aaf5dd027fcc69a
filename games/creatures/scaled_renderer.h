#pragma once

#include "twinrender/game.h"

namespace twinrender::creatures {

/// Returns a renderer for get_scaled_format(frame_scale). It uses only integer arithmetic. Its local state is exposure
/// and particles. It ignores the settings' costs.
[[nodiscard]] std::unique_ptr<Renderer> create_scaled_renderer(const RendererSettings& settings, int frame_scale);

}  // namespace twinrender::creatures
