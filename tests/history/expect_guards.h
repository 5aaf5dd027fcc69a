#pragma once

#include <gmock/gmock.h>

#include "history/report_format.h"
#include "loadgen/simulated_player.h"

namespace twinrender {

/// Makes the device sample its pose at each request, instead of once per refresh.
inline void enable_pose_tracker(std::size_t /*player_index*/, PlayerOptions& options) {
  options.has_pose_tracker = true;
}

/// Expects the guards for the reference link to pass, except those that need pose prediction or an inter-frame codec.
inline void expect_guards_passed(const Evaluation& evaluation) {
  EXPECT_THAT(list_missed_guards(evaluation.guards), testing::IsSubsetOf({"view_error_p99_deg", "bytes_per_frame"}))
      << format_figures_text(evaluation);
}

}  // namespace twinrender
