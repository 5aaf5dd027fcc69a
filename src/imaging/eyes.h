// The geometry of a stereo session, which the client and the edges evaluate alike. See journal/stereo.md.
#pragma once

#include "twinrender/stereo.h"

namespace twinrender {

/// See twinrender_eye.
struct Eye {
  std::int16_t right_mm = 0;
  std::int16_t up_mm = 0;
  std::int16_t forward_mm = 0;
  std::int16_t yaw = 0;
  std::int16_t pitch = 0;
  std::int16_t roll = 0;
  FieldOfView field_of_view;

  bool operator==(const Eye&) const = default;
  static void visit_fields(auto& self, auto& visit) {
    visit(self.right_mm, self.up_mm, self.forward_mm, self.yaw, self.pitch, self.roll, self.field_of_view);
  }
  static constexpr std::size_t fixed_field_count = 7;
};

struct Eyes {
  Eye left;
  Eye right;

  /// True within the limits of twinrender_eye.
  [[nodiscard]] bool are_valid() const;
  /// Returns the ViewPose::field_of_view of a head without a view margin.
  [[nodiscard]] std::uint16_t get_head_field_of_view() const {
    return static_cast<std::uint16_t>(left.field_of_view.right - left.field_of_view.left);
  }
  /// Every border gains half of what head.field_of_view has beyond get_head_field_of_view(). Requires are_valid().
  [[nodiscard]] EyeViews compute_views(const ViewPose& head) const;

  bool operator==(const Eyes&) const = default;
  static void visit_fields(auto& self, auto& visit) { visit(self.left, self.right); }
};

/// eyes is a pointer or an optional, and empty for a mono session.
constexpr std::uint32_t count_views(const auto& eyes) {
  return eyes ? eye_count : 1;
}

}  // namespace twinrender
