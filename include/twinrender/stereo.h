// The views of a stereo session. See docs/stereo.md.
#pragma once

#include <array>

#include "twinrender/types.h"

namespace twinrender {

inline constexpr std::size_t eye_count = 2;

/// The angles from an eye's axis to the borders of its image, in units of 1/65536 turn. As in OpenXR, they are positive
/// to the right and upwards, so left and down are usually negative.
struct FieldOfView {
  std::int16_t left = 0;
  std::int16_t right = 0;
  std::int16_t up = 0;
  std::int16_t down = 0;

  bool operator==(const FieldOfView&) const = default;
  static void visit_fields(auto& self, auto& visit) { visit(self.left, self.right, self.up, self.down); }
};

/// The pinhole camera of one eye in one frame. It is turned by yaw, then pitch, then roll, and positive roll lowers its
/// right side. The image's columns and rows are linear in the tangents of field_of_view, so pixels need not be square.
struct EyeView {
  ViewPose pose;  ///< Its field_of_view is the angle between the left and the right border.
  FieldOfView field_of_view;

  bool operator==(const EyeView&) const = default;
};

/// The left eye, then the right one.
using EyeViews = std::array<EyeView, eye_count>;

/// Returns the format of a stereo frame: one picture with the left eye's image above the right eye's.
[[nodiscard]] constexpr FrameFormat get_stereo_format(const FrameFormat& eye_format) {
  return {eye_format.width, 2 * eye_format.height, eye_format.has_alpha};
}

}  // namespace twinrender
