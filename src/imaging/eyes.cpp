#include "imaging/eyes.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "imaging/rotation.h"

namespace twinrender {
namespace {

constexpr int offset_max_mm = 500;
constexpr int cant_angle_max = half_turn_angle / 4;
/// 80 degrees, also with the margin. The tangent, and with it the waste of pixels, grows quickly beyond.
constexpr int border_angle_max = 14564;
constexpr int extent_angle_min = half_turn_angle / 180;

bool are_within(std::initializer_list<int> values, int magnitude_max) {
  return std::ranges::all_of(values, [&](int value) { return std::abs(value) <= magnitude_max; });
}

bool is_valid_eye(const Eye& eye) {
  const auto [left, right, up, down] = eye.field_of_view;
  return are_within({eye.right_mm, eye.up_mm, eye.forward_mm}, offset_max_mm) &&
         are_within({eye.yaw, eye.pitch, eye.roll}, cant_angle_max) &&
         are_within({left, right, up, down}, border_angle_max) && right - left >= extent_angle_min &&
         up - down >= extent_angle_min;
}

EyeView compute_view(const Eye& eye, const ViewPose& head, const Matrix& head_rotation, int margin) {
  const auto move_border = [](int angle, int distance) {
    return static_cast<std::int16_t>(std::clamp(angle + distance, -border_angle_max, border_angle_max));
  };
  const auto add_offset = [&](int head_mm, const std::array<double, 3>& row) {
    using Limits = std::numeric_limits<std::int16_t>;
    const long offset_mm = std::lround(row[0] * eye.right_mm + row[1] * eye.up_mm + row[2] * eye.forward_mm);
    return static_cast<std::int16_t>(std::clamp<long>(head_mm + offset_mm, Limits::min(), Limits::max()));
  };
  const auto [left, right, up, down] = eye.field_of_view;
  const Matrix cant = get_rotation({static_cast<std::uint16_t>(eye.yaw), eye.pitch, eye.roll});
  EyeView view{
      get_orientation(multiply_matrices(head_rotation, cant)),
      {move_border(left, -margin), move_border(right, margin), move_border(up, margin), move_border(down, -margin)}};
  view.pose.field_of_view = static_cast<std::uint16_t>(view.field_of_view.right - view.field_of_view.left);
  view.pose.east_mm = add_offset(head.east_mm, head_rotation[0]);
  view.pose.up_mm = add_offset(head.up_mm, head_rotation[1]);
  view.pose.north_mm = add_offset(head.north_mm, head_rotation[2]);
  return view;
}

}  // namespace

bool Eyes::are_valid() const {
  return is_valid_eye(left) && is_valid_eye(right) && left.right_mm <= right.right_mm;
}

EyeViews Eyes::compute_views(const ViewPose& head) const {
  const Matrix rotation = get_rotation(head);
  const int margin = std::max(head.field_of_view - get_head_field_of_view(), 0) / 2;
  return {compute_view(left, head, rotation, margin), compute_view(right, head, rotation, margin)};
}

}  // namespace twinrender
