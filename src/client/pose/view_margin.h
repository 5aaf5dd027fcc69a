#pragma once

#include <algorithm>
#include <cmath>

#include "protocol/time.h"

namespace twinrender {

/// Widens the field of view by the angle through which the head may turn unpredicted before the frame is displayed.
class ViewMargin {
 public:
  /// Each side gains degrees_per_s for each second of lead. A change of scale spoils an inter-frame codec's references,
  /// so the margin moves in steps and with hysteresis.
  [[nodiscard]] std::uint16_t widen_field_of_view(std::uint16_t field_of_view, double degrees_per_s, Duration lead) {
    const auto required_step_count =
        static_cast<int>(std::ceil(2 * degrees_per_s * to_seconds(lead) / 360 * 65536 / step));
    if (required_step_count > step_count_ || required_step_count < step_count_ - 1 || required_step_count == 0) {
      step_count_ = required_step_count;
    }
    return std::max(field_of_view, static_cast<std::uint16_t>(
                                       std::min(field_of_view + step_count_ * step, widened_field_of_view_max)));
  }

 private:
  /// In the units of ViewPose.
  static constexpr int step = 512;                         ///< 2.8 degrees.
  static constexpr int widened_field_of_view_max = 27306;  ///< 150 degrees.

  int step_count_ = 0;
};

}  // namespace twinrender
