#include "imaging/rotation.h"

#include <cmath>

namespace twinrender {

Matrix multiply_matrices(const Matrix& left, const Matrix& right) {
  Matrix product{};
  for (std::size_t row = 0; row < 3; ++row) {
    for (std::size_t column = 0; column < 3; ++column) {
      product[row][column] =
          left[row][0] * right[0][column] + left[row][1] * right[1][column] + left[row][2] * right[2][column];
    }
  }
  return product;
}

Matrix transpose_matrix(const Matrix& matrix) {
  return {{{matrix[0][0], matrix[1][0], matrix[2][0]},
           {matrix[0][1], matrix[1][1], matrix[2][1]},
           {matrix[0][2], matrix[1][2], matrix[2][2]}}};
}

Matrix get_rotation(const ViewPose& pose) {
  const auto get_cos_sin = [](int angle) {
    return std::pair(std::cos(convert_angle_to_radians(angle)), std::sin(convert_angle_to_radians(angle)));
  };
  const auto [yaw_cos, yaw_sin] = get_cos_sin(pose.yaw);
  const auto [pitch_cos, pitch_sin] = get_cos_sin(pose.pitch);
  const auto [roll_cos, roll_sin] = get_cos_sin(pose.roll);
  const Matrix yaw{{{yaw_cos, 0, yaw_sin}, {0, 1, 0}, {-yaw_sin, 0, yaw_cos}}};
  const Matrix pitch{{{1, 0, 0}, {0, pitch_cos, pitch_sin}, {0, -pitch_sin, pitch_cos}}};
  const Matrix roll{{{roll_cos, roll_sin, 0}, {-roll_sin, roll_cos, 0}, {0, 0, 1}}};
  return multiply_matrices(multiply_matrices(yaw, pitch), roll);
}

ViewPose get_orientation(const Matrix& rotation) {
  const auto measure_angle = [](double sine, double cosine) {
    return static_cast<std::int16_t>(std::lround(std::atan2(sine, cosine) / convert_angle_to_radians(1)));
  };
  ViewPose pose{.yaw = static_cast<std::uint16_t>(measure_angle(rotation[0][2], rotation[2][2])),
                .pitch = measure_angle(rotation[1][2], std::hypot(rotation[0][2], rotation[2][2]))};
  // The roll is what remains, so it also absorbs the arbitrary yaw of a vertical axis.
  const Matrix roll = multiply_matrices(transpose_matrix(get_rotation(pose)), rotation);
  pose.roll = measure_angle(roll[0][1], roll[0][0]);
  return pose;
}

}  // namespace twinrender
