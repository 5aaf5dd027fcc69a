#include "client/playout/refresh_meter.h"

#include <gtest/gtest.h>

#include <random>

namespace twinrender {
namespace {

class RefreshMeterTest : public testing::Test {
 protected:
  /// Each display time is late by up to jitter.
  void run_refreshes(int refresh_count, Duration interval, Duration jitter = {}) {
    for (int index = 0; index < refresh_count; ++index) {
      now += interval;
      meter.record_refresh(now + jitter * static_cast<int>(random() % 1001) / 1000);
    }
  }

  std::mt19937 random{1};
  TimePoint now{100s};
  RefreshMeter meter{tick_period};
};

TEST_F(RefreshMeterTest, keeps_the_declared_interval_despite_jitter_omitted_refreshes_and_phase_steps) {
  for (int round = 0; round < 20; ++round) {
    run_refreshes(600, tick_period - 17us, 6ms);
    run_refreshes(20, 2 * tick_period);
    run_refreshes(1, 1ms * (40 + round));
    ASSERT_EQ(meter.get_interval(), tick_period) << "round=" << round;
  }
}

TEST_F(RefreshMeterTest, follows_undeclared_changes_of_the_rate) {
  for (const double rate_hz : {90, 60, 144, 50, 120, 62, 60}) {
    run_refreshes(3000, from_seconds(1 / rate_hz), 1ms);
    EXPECT_NEAR(to_seconds(meter.get_interval()) * rate_hz, 1, 2 * refresh_rate_tolerance) << "rate_hz=" << rate_hz;
  }
}

TEST_F(RefreshMeterTest, returns_to_the_declared_interval) {
  for (const double rate_hz : {120, 240, 45, 72, 90}) {
    run_refreshes(120, from_seconds(1 / rate_hz), 2ms);
    run_refreshes(130, tick_period, 2ms);
    EXPECT_EQ(meter.get_interval(), tick_period) << "rate_hz=" << rate_hz;
  }
}

TEST_F(RefreshMeterTest, jitter_is_no_rising_rate) {
  for (int index = 0; index < 1000; ++index) {
    run_refreshes(1, tick_period, 8ms);
    ASSERT_FALSE(meter.is_rate_rising()) << "index=" << index;
  }
  run_refreshes(1, tick_period);
  run_refreshes(2, 11ms);
  EXPECT_TRUE(meter.is_rate_rising());
}

TEST_F(RefreshMeterTest, only_a_new_declaration_replaces_the_measured_interval) {
  run_refreshes(10, 10ms);
  meter.declare_interval(tick_period);
  EXPECT_EQ(meter.get_interval(), 10ms);
  meter.declare_interval(20ms);
  EXPECT_EQ(meter.get_interval(), 20ms);
}

}  // namespace
}  // namespace twinrender
