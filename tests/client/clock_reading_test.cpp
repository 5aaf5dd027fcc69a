#include <gtest/gtest.h>

#include "client/playout/presentation_timeline.h"

namespace twinrender {
namespace {

TEST(ClockReading, impossible_tick_time_is_ignored) {
  PresentationTimeline timeline(tick_period);
  for (const Duration tick_time : {Duration::min(), Duration::max()}) {
    timeline.add_clock_reading(TimePoint{1s}, {1, tick_time}, 1ms);
    EXPECT_FALSE(timeline.is_started());
  }
  timeline.add_clock_reading(TimePoint{1s}, {1, 5s}, 1ms);
  EXPECT_TRUE(timeline.is_started());
}

}  // namespace
}  // namespace twinrender
