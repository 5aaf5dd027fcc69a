#include "client/pose/pose_tracker.h"

#include <gtest/gtest.h>

#include "loadgen/head_motion.h"
#include "loadgen/view_error.h"

namespace twinrender {
namespace {

constexpr TimePoint start_time{1000s};

struct Sampling {
  Duration interval_min = tick_period;
  Duration interval_max = tick_period;
  double noise_deg = 0;
  /// Each sample is passed this many times.
  int repetition_count = 1;
};

double measure_view_error_p99_deg(const Sampling& sampling, Duration pose_age, bool is_prediction_enabled = true) {
  SeededRandom random(1);
  HeadMotion head(start_time, SeededRandom(2));
  PoseTracker tracker;
  tracker.set_prediction(is_prediction_enabled);
  std::vector<double> errors_deg;
  ViewPose pose;
  for (TimePoint now = start_time; now < start_time + 600s;
       now += from_seconds(random.draw_uniform(to_seconds(sampling.interval_min), to_seconds(sampling.interval_max)))) {
    if (errors_deg.size() % sampling.repetition_count == 0) {
      pose = head.get_pose(now);
      pose.yaw += std::lrint(random.draw_uniform(-sampling.noise_deg, sampling.noise_deg) * 65536 / 360);
    }
    tracker.set_pose(now, pose);
    errors_deg.push_back(
        compute_view_error_deg(tracker.assign_pose(now, 1, now + pose_age).pose, head.get_pose(now + pose_age)));
  }
  std::ranges::sort(errors_deg);
  return errors_deg[errors_deg.size() * 99 / 100];
}

/// Sets create_pose(index) at 60 Hz for 2 s, and returns the time of the last sample.
TimePoint add_samples(PoseTracker& tracker, const auto& create_pose) {
  for (int index = 0; index <= 120; ++index) {
    tracker.set_pose(start_time + get_tick_duration(index), create_pose(index));
  }
  return start_time + 2s;
}

ViewPose create_turning_pose(int index) {
  return {.yaw = static_cast<std::uint16_t>(100 * (index - 122)), .east_mm = static_cast<std::int16_t>(5 * index)};
}

TEST(PoseTracker, keeps_the_view_error_guards_with_any_sampling) {
  for (const Sampling& sampling : {Sampling{}, Sampling{4ms, 40ms}, Sampling{1ms, 1ms}, {.repetition_count = 2}}) {
    EXPECT_LE(measure_view_error_p99_deg(sampling, 50ms), 1);
    EXPECT_LE(measure_view_error_p99_deg(sampling, 160ms), 4);
  }
  EXPECT_GT(measure_view_error_p99_deg({}, 50ms, false), 4);
}

TEST(PoseTracker, does_not_amplify_noise_into_a_larger_error_than_without_prediction) {
  for (const double noise_deg : {0.2, 2.0}) {
    EXPECT_LT(measure_view_error_p99_deg({.noise_deg = noise_deg}, 100ms),
              0.75 * measure_view_error_p99_deg({.noise_deg = noise_deg}, 100ms, false));
  }
}

TEST(PoseTracker, extrapolates_across_north_and_reports_the_time_of_the_sample) {
  PoseTracker tracker;
  const TimePoint sample_time = add_samples(tracker, create_turning_pose);
  const PoseSample sample = tracker.assign_pose(sample_time + 10ms, 1, sample_time + 100ms);
  EXPECT_NEAR(sample.pose.yaw, create_turning_pose(126).yaw, 2);
  EXPECT_NEAR(sample.pose.east_mm, create_turning_pose(126).east_mm, 1);
  EXPECT_EQ(TimePoint(sample.sample_time), sample_time);
  EXPECT_EQ(tracker.get_lead(), 90ms);
}

TEST(PoseTracker, returns_to_the_last_sample_when_samples_stop) {
  PoseTracker tracker;
  const TimePoint now = add_samples(tracker, create_turning_pose) + PosePredictor::sample_timeout + 1ms;
  EXPECT_EQ(tracker.assign_pose(now, 1, now + 50ms).pose, create_turning_pose(120));
  tracker.set_pose(now, {.yaw = 700});
  EXPECT_EQ(tracker.assign_pose(now, 2, now + 50ms).pose, ViewPose{.yaw = 700});
}

TEST(PoseTracker, does_not_extrapolate_a_snap_turn) {
  PoseTracker tracker;
  const TimePoint now =
      add_samples(tracker, [](int index) { return index < 120 ? ViewPose{} : ViewPose{.yaw = 8192}; });
  EXPECT_EQ(tracker.assign_pose(now, 1, now + 50ms).pose, ViewPose{.yaw = 8192});
}

TEST(PoseTracker, ignores_a_sample_out_of_order_and_replaces_one_of_the_same_time) {
  PoseTracker tracker;
  const TimePoint now = add_samples(tracker, create_turning_pose);
  tracker.set_pose(now, create_turning_pose(121));
  tracker.set_pose(now, create_turning_pose(120));
  tracker.set_pose(now - 1ms, {});
  EXPECT_NEAR(tracker.assign_pose(now, 1, now + 100ms).pose.yaw, create_turning_pose(126).yaw, 2);
}

TEST(PoseTracker, widens_the_field_of_view_with_the_lead_but_not_with_its_jitter) {
  PoseTracker tracker;
  const auto get_field_of_view_deg = [&](Duration lead) {
    return tracker.assign_pose(start_time, 1, start_time + lead).pose.field_of_view * 360.0 / 65536;
  };
  EXPECT_EQ(get_field_of_view_deg(50ms), 90);
  tracker.set_view_margin(100);
  EXPECT_NEAR(get_field_of_view_deg(50ms), 101.5, 1.5);
  const double wide_deg = get_field_of_view_deg(150ms);
  EXPECT_NEAR(wide_deg, 121.5, 1.5);
  EXPECT_EQ(get_field_of_view_deg(138ms), wide_deg);
  EXPECT_NEAR(get_field_of_view_deg(50ms), 101.5, 1.5);
  EXPECT_NEAR(get_field_of_view_deg(2s), 150, 0.1);
}

}  // namespace
}  // namespace twinrender
