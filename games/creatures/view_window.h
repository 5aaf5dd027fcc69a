#pragma once

#include <functional>

#include "creatures/camera.h"
#include "twinrender/renderer.h"

namespace twinrender::creatures {

/// Shows the panorama at any field of view, by sampling views of a quarter turn. The samples lie on a grid that is
/// fixed in the world, so turning the head still shifts the image by whole pixels.
class ViewWindow {
 public:
  /// Writes the backdrop and the sprites of a scene whose field of view is a quarter turn.
  using TileRenderer = std::function<void(const Scene& scene, MutableByteView tile)>;

  ViewWindow(const ViewPose& pose, int frame_scale);

  /// Returns the grid's coordinates of the top left pixel.
  [[nodiscard]] Camera get_origin() const { return origin_; }
  /// Writes every sample of frame.
  void draw_scene(const Scene& scene, const TileRenderer& draw_tile, MutableByteView frame) const;

 private:
  /// Returns the panorama's coordinate that a coordinate of the grid samples, from the panorama's north or its middle
  /// row.
  [[nodiscard]] int locate_sample(int coordinate) const;

  int scale_;
  int field_of_view_;
  Camera origin_;
};

}  // namespace twinrender::creatures
