#include "edge/stalls/stall_monitor.h"

#include <gtest/gtest.h>

namespace twinrender {
namespace {

class StallMonitorTest : public testing::Test {
 protected:
  /// Returns whether the process counts as stalling at the end of the last period.
  bool run_periods(int period_count, Duration pause, Duration period) {
    for (int index = 0; index < period_count; ++index) {
      monitor.record_poll(now += pause, pause);
      monitor.record_poll(now += period - pause, {});
    }
    return monitor.is_stalling(now);
  }

  TimePoint now{100s};
  StallMonitor monitor;
};

TEST_F(StallMonitorTest, stalling_lasts_from_the_third_pause_until_shortly_after_the_last) {
  EXPECT_FALSE(run_periods(2, 100ms, 200ms));
  EXPECT_TRUE(run_periods(1, 100ms, 200ms));
  EXPECT_TRUE(run_periods(20, 300ms, 600ms));
  EXPECT_FALSE(monitor.is_stalling(now + 2s));
}

TEST_F(StallMonitorTest, single_rare_or_short_pauses_are_no_stalling) {
  EXPECT_FALSE(run_periods(1, 10s, 10s));
  now += 60s;
  EXPECT_FALSE(run_periods(20, 120ms, 1s));
  EXPECT_FALSE(run_periods(50, 70ms, 100ms));
}

}  // namespace
}  // namespace twinrender
