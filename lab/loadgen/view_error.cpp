#include "loadgen/view_error.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numbers>
#include <numeric>

namespace twinrender {
namespace {

/// Returns the unit quaternion of the rotation by yaw, then pitch, then roll.
std::array<double, 4> to_quaternion(const ViewPose& pose) {
  const auto get_half_angle = [](double angle) {
    const double radians = angle * std::numbers::pi / 65536;
    return std::pair(std::cos(radians), std::sin(radians));
  };
  const auto [yaw_cos, yaw_sin] = get_half_angle(pose.yaw);
  const auto [pitch_cos, pitch_sin] = get_half_angle(pose.pitch);
  const auto [roll_cos, roll_sin] = get_half_angle(pose.roll);
  return {roll_cos * pitch_cos * yaw_cos + roll_sin * pitch_sin * yaw_sin,
          roll_sin * pitch_cos * yaw_cos - roll_cos * pitch_sin * yaw_sin,
          roll_cos * pitch_sin * yaw_cos + roll_sin * pitch_cos * yaw_sin,
          roll_cos * pitch_cos * yaw_sin - roll_sin * pitch_sin * yaw_cos};
}

}  // namespace

double compute_view_error_deg(const ViewPose& rendered_pose, const ViewPose& true_pose) {
  const std::array<double, 4> first = to_quaternion(rendered_pose);
  const std::array<double, 4> second = to_quaternion(true_pose);
  const double half_angle_cos = std::abs(std::inner_product(first.begin(), first.end(), second.begin(), 0.0));
  return std::round(std::acos(std::min(half_angle_cos, 1.0)) * 360 / std::numbers::pi * 1000) / 1000;
}

}  // namespace twinrender
