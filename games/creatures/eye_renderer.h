#pragma once

#include "creatures/raster.h"
#include "creatures/view_window.h"

namespace twinrender::creatures {

/// Returns the scale of the tiles from which draw_eyes() samples. An eye spans about twice their angle.
constexpr int get_eye_tile_scale(int frame_scale) {
  return std::max(frame_scale / 2, 1);
}

/// Writes the whole stereo frame of scene.eyes. Each eye is a perspective of the panorama around its own position.
/// draw_tile has get_eye_tile_scale(frame_scale).
void draw_eyes(const Scene& scene, int frame_scale, const ViewWindow::TileRenderer& draw_tile, ToneCurve tone_curve,
               MutableByteView frame);

}  // namespace twinrender::creatures
