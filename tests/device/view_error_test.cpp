#include "radios/radio_fixture.h"

namespace twinrender {
namespace {

TEST(ViewError, is_within_one_degree_through_gated_handovers_with_one_pose_per_refresh) {
  const Evaluation evaluation = run_scenario(create_riders(16), get_creatures_game());
  expect_handovers_without_freeze(evaluation, 16);
  EXPECT_LE(evaluation.get_figure("view_error_p99_deg"), 1);
  EXPECT_GT(evaluation.get_figure("pose_age_p99_ms"), 20);
}

}  // namespace
}  // namespace twinrender
