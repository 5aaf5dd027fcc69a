#include <gtest/gtest.h>

#include "support/twin_experiment.h"

namespace twinrender {
namespace {

class TwinTest : public testing::TestWithParam<Surroundings> {
 protected:
  static void run_experiments(const std::function<void(const TwinExperiment&)>& test) {
    for (std::uint32_t seed = 0; seed < 16; ++seed) {
      SCOPED_TRACE(seed);
      test(TwinExperiment(seed, GetParam()));
    }
  }
};
INSTANTIATE_TEST_SUITE_P(, TwinTest, testing::ValuesIn(all_surroundings),
                         [](const auto& test) { return test.param.name; });

TEST_P(TwinTest, gate_rejects_every_defect_and_accepts_healthy_and_noisy_twins) {
  run_experiments([](const TwinExperiment& experiment) {
    for (const char* defect : gate_defects) {
      EXPECT_EQ(experiment.run_defect(defect).count_frames_until_open(), std::nullopt) << defect;
    }
    EXPECT_EQ(experiment.run_defect("").count_frames_until_open(), 6);
    EXPECT_EQ(experiment.run_defect("pixel_noise").count_frames_until_open(), 6);
  });
}

TEST_P(TwinTest, warm_twin_opens_the_gate_quickly_and_does_not_flicker) {
  std::vector<double> frame_counts;
  run_experiments([&](const TwinExperiment& experiment) {
    const TwinRun run = experiment.run_handover({}, 30 + TwinExperiment::blend_tick_count);
    const std::size_t frame_count = run.count_frames_until_open().value();
    ASSERT_LE(frame_count, 30);
    frame_counts.push_back(frame_count);
    EXPECT_LT(experiment.run_transition(run, frame_count, true).get_flicker(), 1);
  });
  EXPECT_LE(get_quantile(frame_counts, 0.5), 14);
  EXPECT_LE(WarmUp{}.live_tick_count + get_quantile(frame_counts, 0.5), 33);
}

TEST_P(TwinTest, cold_twin_flickers_unless_gated_and_blended) {
  run_experiments([](const TwinExperiment& experiment) {
    const TwinRun run = experiment.run_handover(no_warm_up, TwinExperiment::timeout_tick_count);
    EXPECT_GT(experiment.run_transition(run, 1, false).get_flicker(), 5);
    const std::size_t frame_count = run.count_frames_until_open().value();
    EXPECT_GT(frame_count, 40);
    const float blend_flicker = experiment.run_transition(run, frame_count, true).get_flicker();
    EXPECT_LT(blend_flicker, 1);
    EXPECT_LT(blend_flicker, experiment.run_transition(run, frame_count, false).get_flicker());
  });
}

TEST_P(TwinTest, late_pose_and_predicted_frame_heal_within_six_ticks) {
  run_experiments([](const TwinExperiment& experiment) {
    constexpr Tick live_tick_count = 60;
    constexpr Tick first_tick = TwinExperiment::twin_start_tick + live_tick_count;
    constexpr Tick disturbed_tick = first_tick + 20;
    Scene late_pose = experiment.get_script().get_scene(disturbed_tick);
    late_pose.pose = experiment.get_script().get_scene(disturbed_tick - 2).pose;
    Scene predicted = experiment.get_script().get_scene(disturbed_tick - 20);
    predicted.tick = disturbed_tick;
    predicted.pose = experiment.get_script().get_scene(disturbed_tick).pose;
    for (const Scene& disturbed : {late_pose, predicted}) {
      const auto twin = experiment.start_twin({.live_tick_count = live_tick_count});
      std::ignore = experiment.run_twin(*twin, first_tick, disturbed_tick - first_tick);
      render_frame(*twin, disturbed);
      EXPECT_TRUE(experiment.run_twin(*twin, disturbed_tick + 1, 5 + 6).count_frames_until_open());
    }
  });
}

}  // namespace
}  // namespace twinrender
