#pragma once

#include <gmock/gmock.h>

#include "history/report_format.h"
#include "loadgen/simulated_player.h"

namespace twinrender {

/// Makes the device sample its pose at each request, instead of once per refresh.
inline void enable_pose_tracker(std::size_t /*player_index*/, PlayerOptions& options) {
  options.has_pose_tracker = true;
}

/// Expects every guard for the reference link to pass.
inline void expect_guards_passed(const Evaluation& evaluation) {
  EXPECT_THAT(list_missed_guards(evaluation.guards), testing::IsEmpty()) << format_figures_text(evaluation);
}

inline void expect_real_conditions_guards_passed(const Evaluation& evaluation) {
  EXPECT_THAT(list_missed_guards(evaluation.real_conditions_guards), testing::IsEmpty())
      << format_figures_text(evaluation);
}

}  // namespace twinrender
