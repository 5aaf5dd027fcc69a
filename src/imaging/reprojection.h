// Rotational reprojection. See journal/reprojection.md.
#pragma once

#include <array>
#include <string_view>

#include "twinrender/stereo.h"

namespace twinrender {

/// See twinrender_projection.
enum class ViewProjection : std::uint8_t { perspective, equirectangular };
inline constexpr std::array<std::string_view, 2> view_projection_names{"perspective", "equirectangular"};

/// See twinrender_reprojection::matrix.
using ReprojectionMatrix = std::array<float, 9>;

struct Reprojection {
  ReprojectionMatrix matrix{};
  ViewPose pose;  ///< Of the display.
  bool is_covered = false;
};

/// Returns how a display at displayed_pose shows a frame of rendered_pose. The head's offsets are ignored.
[[nodiscard]] Reprojection compute_reprojection(ViewProjection projection, const FrameFormat& format,
                                                const ViewPose& rendered_pose, const ViewPose& displayed_pose);
/// The same for one eye.
[[nodiscard]] Reprojection compute_reprojection(const EyeView& rendered, const EyeView& displayed);

/// See twinrender_reproject_pixels(). matrices has one for each of the frame's views, and may hold any values.
void reproject_pixels(const FrameFormat& format, std::span<const ReprojectionMatrix> matrices, ByteView frame,
                      MutableByteView display);
inline void reproject_pixels(const FrameFormat& format, const ReprojectionMatrix& matrix, ByteView frame,
                             MutableByteView display) {
  reproject_pixels(format, std::span(&matrix, 1), frame, display);
}

}  // namespace twinrender
