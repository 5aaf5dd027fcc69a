#include <gtest/gtest.h>

#include "client/playout/presentation_timeline.h"
#include "client/rate/clock_filter.h"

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

TEST(ClockReading, one_from_before_a_sealed_tick_does_not_set_the_clock_back) {
  PresentationTimeline timeline(tick_period);
  timeline.add_clock_reading(TimePoint{100s}, {1, 100s}, 0ms);
  timeline.follow_clock_step(TimePoint{100s}, {1, 100s}, 10ms, 6000);
  timeline.follow_clock_step(TimePoint{101s}, {1, 96s}, 10ms, 5760);
  EXPECT_EQ(timeline.get_current_tick(TimePoint{101s}), 6060);
}

TEST(ClockFilter, uses_a_delayed_reading_only_for_a_new_epoch) {
  ClockFilter filter;
  EXPECT_EQ(filter.get_path_delay(TimePoint{1s}, {1, 1s}, 10ms), 5ms);
  EXPECT_EQ(filter.get_path_delay(TimePoint{2s}, {1, 2s}, 16ms), 5ms);
  EXPECT_EQ(filter.get_path_delay(TimePoint{3s}, {1, 3s}, 200ms), std::nullopt);
  EXPECT_EQ(filter.get_path_delay(TimePoint{4s}, {2, 4s}, 200ms), 5ms);
}

TEST(ClockFilter, assumes_no_delay_while_replies_may_span_a_path_change) {
  ClockFilter filter;
  EXPECT_EQ(filter.get_path_delay(TimePoint{1s}, {1, 1s}, 200ms), 100ms);
  EXPECT_EQ(filter.get_path_delay(TimePoint{2s}, {1, 2s}, 10ms), 0ms);
  EXPECT_EQ(filter.get_path_delay(TimePoint{3s}, {1, 3s}, 10ms), 5ms);
}

}  // namespace
}  // namespace twinrender
