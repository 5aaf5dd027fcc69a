#pragma once

#include <algorithm>
#include <cmath>

#include "protocol/time.h"

namespace twinrender {

/// Widens the field of view by the angle through which the head may turn unpredicted before the frame is displayed.
class ViewMargin {
 public:
  /// Each side gains degrees_per_s for each second of lead. The default is 0, because a wider frame has less detail
  /// and only an application that reprojects can display it. See journal/pose-prediction.md.
  void set_rate(double degrees_per_s) { degrees_per_s_ = degrees_per_s; }

  /// A change of scale spoils an inter-frame codec's references, so the margin moves in steps and with hysteresis.
  [[nodiscard]] std::uint16_t widen_field_of_view(std::uint16_t field_of_view, Duration lead) {
    const double required_step_count = 2 * degrees_per_s_ * to_seconds(lead) / 360 * 65536 / step;
    if (required_step_count > step_count_ || required_step_count < step_count_ - 2 || required_step_count == 0) {
      step_count_ = std::ceil(required_step_count);
    }
    return std::max(field_of_view, static_cast<std::uint16_t>(
                                       std::min(field_of_view + step_count_ * step, widened_field_of_view_max)));
  }

 private:
  static constexpr double step = 512;                         ///< 2.8 degrees.
  static constexpr double widened_field_of_view_max = 27306;  ///< 150 degrees.

  double degrees_per_s_ = 0;
  double step_count_ = 0;
};

}  // namespace twinrender
