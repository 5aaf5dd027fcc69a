#pragma once

#include <array>
#include <numbers>

#include "twinrender/types.h"

namespace twinrender {

/// Row-major.
using Matrix = std::array<std::array<double, 3>, 3>;

/// In the units of ViewPose.
inline constexpr int half_turn_angle = 32768;

constexpr double convert_angle_to_radians(int angle) {
  return angle * std::numbers::pi / half_turn_angle;
}

[[nodiscard]] Matrix multiply_matrices(const Matrix& left, const Matrix& right);
[[nodiscard]] Matrix transpose_matrix(const Matrix& matrix);
/// Maps a camera's right, up and forward to east, up and north.
[[nodiscard]] Matrix get_rotation(const ViewPose& pose);
/// The inverse of get_rotation(). The other fields of the result have their defaults.
[[nodiscard]] ViewPose get_orientation(const Matrix& rotation);

}  // namespace twinrender
