#include "edge/admission/congestion_detector.h"

#include <gtest/gtest.h>

namespace twinrender {
namespace {

constexpr Duration sample_interval = 50ms;

class CongestionDetection : public testing::Test {
 protected:
  /// The loss is trial_loss_share while the edge withholds repairs.
  void record_losses(Duration duration, double loss_share, double trial_loss_share) {
    for (auto count = duration / sample_interval; count > 0; --count) {
      detector.record_loss(now += sample_interval, detector.should_withhold_repairs() ? trial_loss_share : loss_share);
      trial_time += detector.should_withhold_repairs() ? sample_interval : Duration{};
      overflow_time += detector.get_overflow_share() > 0 ? sample_interval : Duration{};
    }
  }

  CongestionDetector detector;
  TimePoint now{1h};
  Duration trial_time{};
  Duration overflow_time{};
};

TEST_F(CongestionDetection, keeps_the_repairs_of_radios_that_lose_half) {
  record_losses(60s, 0.5, 0.5);
  EXPECT_EQ(trial_time, 0s);
}

TEST_F(CongestionDetection, tests_a_loss_that_is_independent_of_the_load_once_a_minute) {
  record_losses(120s, 0.7, 0.7);
  EXPECT_EQ(trial_time, 4s);
  EXPECT_EQ(overflow_time, 0s);
}

TEST_F(CongestionDetection, repeats_a_failed_trial_once_after_the_loss_has_fallen) {
  record_losses(5s, 0.9, 0.9);
  record_losses(4s, 0.5, 0.5);
  EXPECT_EQ(trial_time, 4s);
  for (int peak_index = 0; peak_index < 40; ++peak_index) {
    record_losses(200ms, 0.7, 0.7);
    record_losses(3s, 0.5, 0.5);
  }
  EXPECT_EQ(trial_time, 4s);
  EXPECT_EQ(overflow_time, 0s);
}

TEST_F(CongestionDetection, extends_a_trial_that_lowers_the_loss_without_halving_it) {
  record_losses(20s, 0.8, 0.6);
  EXPECT_EQ(trial_time, 4s);
}

TEST_F(CongestionDetection, ignores_the_falling_loss_after_an_outage) {
  for (int percent = 100; percent > 0; percent -= 2) {
    record_losses(sample_interval, percent / 100.0, 0);
  }
  EXPECT_EQ(trial_time, 0s);
}

TEST_F(CongestionDetection, tests_a_loss_that_remains_after_an_outage) {
  record_losses(200ms, 1, 1);
  record_losses(3s, 0.55, 0.05);
  EXPECT_GT(trial_time, 0s);
}

TEST_F(CongestionDetection, counts_the_remaining_loss_as_an_overflow_only_briefly) {
  record_losses(3s, 0.8, 0.1);
  record_losses(60s, 0.1, 0.1);
  EXPECT_EQ(overflow_time, 2s);
}

TEST_F(CongestionDetection, counts_no_overflow_if_the_loss_ends_during_the_trial) {
  record_losses(2s, 0.8, 0.1);
  record_losses(60s, 0.1, 0.1);
  EXPECT_EQ(overflow_time, 0s);
}

}  // namespace
}  // namespace twinrender
