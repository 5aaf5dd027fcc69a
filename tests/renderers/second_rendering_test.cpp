// Second renderings of asynchronous renderers that share one device.
#include "renderers/engine_fixture.h"

namespace twinrender {
namespace {

class AsyncSecondRendering : public EngineFixture {
 protected:
  /// Runs players whose radios stall, so that all have added playout delay.
  Evaluation run_players(std::size_t player_count) {
    profile.has_second_rendering = true;
    frame_usage.device_time = 2ms;
    frame_latency = 6ms;
    Scenario scenario = create_street(1, 30);
    scenario.warmup_s = 22;
    scenario.link.stall_ms = 70;
    add_arrivals(scenario, player_count, join_time_s, 1);
    start_cluster(scenario);
    cluster->run_to_end();
    const Evaluation evaluation = cluster->evaluate_run();
    EXPECT_EQ(evaluation.get_figure("join_refusal_count"), 0);
    EXPECT_EQ(evaluation.get_figure("missed_refresh_count"), 0);
    return evaluation;
  }
};

TEST_F(AsyncSecondRendering, keeps_poses_fresh_while_the_device_has_room) {
  EXPECT_LE(run_players(2).get_figure("pose_age_p50_ms").value(), 53);
}

TEST_F(AsyncSecondRendering, leaves_a_full_device_to_first_renderings_and_admissions) {
  EXPECT_GT(run_players(6).get_figure("pose_age_p50_ms").value(), 53);
}

}  // namespace
}  // namespace twinrender
