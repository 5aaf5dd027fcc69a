#include <gtest/gtest.h>

#include "loadgen/head_motion.h"
#include "loadgen/tap_process.h"

namespace twinrender {
namespace {

TEST(HeadMotion, turns_smoothly_up_to_its_limit_and_rests_a_quarter_of_the_time) {
  constexpr int step_count = 400'000;
  HeadMotion head(TimePoint{}, SeededRandom(1));
  ViewPose previous = head.get_pose(TimePoint{});
  double previous_speed = 0;
  double speed_max = 0;
  double stationary_count = 0;
  int pitch_max = 0;
  for (int step = 1; step <= step_count; ++step) {
    const ViewPose pose = head.get_pose(TimePoint(step * 10ms));
    const double speed = static_cast<std::int16_t>(pose.yaw - previous.yaw) * 360.0 / 65536 * 100;
    ASSERT_LT(std::abs(speed - previous_speed), 10) << "step=" << step;
    speed_max = std::max(speed_max, std::abs(speed));
    pitch_max = std::max(pitch_max, std::abs(pose.pitch));
    stationary_count += pose == previous ? 1 : 0;
    previous = pose;
    previous_speed = speed;
  }
  EXPECT_NEAR(speed_max, 90, 1);
  EXPECT_NEAR(pitch_max * 360.0 / 65536, 15, 0.1);
  EXPECT_NEAR(stationary_count / step_count, 0.25, 0.03);
}

TEST(TapProcess, overlapping_intervals_add_up) {
  const std::vector<TapInterval> intervals{{2000, 4000, 8}, {1000, 3000, 2}, {0, 5000, 0}};
  SeededRandom random(1);
  std::array<double, 5> rates{};
  for (double time_s = draw_next_tap_s(intervals, 0, random); std::isfinite(time_s);
       time_s = draw_next_tap_s(intervals, time_s, random)) {
    rates.at(static_cast<std::size_t>(time_s / 1000)) += 0.001;
  }
  const std::array<double, 5> expected_rates{0, 2, 10, 8, 0};
  for (std::size_t index = 0; index < rates.size(); ++index) {
    EXPECT_NEAR(rates[index], expected_rates[index], expected_rates[index] * 0.08);
  }
}

}  // namespace
}  // namespace twinrender
