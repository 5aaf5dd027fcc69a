#pragma once

#include "twinrender/types.h"

namespace twinrender {

/// Returns the angle of the rotation from one orientation to the other, roll included, rounded to 0.001 degrees.
[[nodiscard]] double compute_view_error_deg(const ViewPose& rendered_pose, const ViewPose& true_pose);

}  // namespace twinrender
