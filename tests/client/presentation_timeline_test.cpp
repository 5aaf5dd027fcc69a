#include "client/playout/presentation_timeline.h"

#include <gtest/gtest.h>

namespace twinrender {
namespace {

class PresentationTimelineTest : public testing::Test {
 protected:
  void run_refreshes(int refresh_count, Duration refresh_interval, bool should_defer_correction = false) {
    for (int index = 0; index < refresh_count; ++index, now += refresh_interval) {
      timeline.add_clock_reading(now, {1, now.time_since_epoch()}, {});
      timeline.handle_refresh(now, now + latch_time, should_defer_correction);
    }
  }

  TimePoint now{100s};
  Duration latch_time = 2ms;
  PresentationTimeline timeline{tick_period};
};

TEST_F(PresentationTimelineTest, the_join_chooses_a_delay_for_the_slowest_site_within_reach) {
  timeline.choose_delay(50ms, 30ms);
  run_refreshes(10, tick_period);
  EXPECT_GT(timeline.get_delay(), 80ms);
  EXPECT_LT(timeline.get_delay(), 85ms + tick_period);
  EXPECT_EQ(timeline.get_correction_count(), 0U);
}

TEST_F(PresentationTimelineTest, drift_is_corrected_only_after_a_deferral) {
  run_refreshes(3000, tick_period - 17us, true);
  EXPECT_EQ(timeline.get_correction_count(), 0U);
  run_refreshes(1, tick_period - 17us);
  EXPECT_EQ(timeline.get_correction_count(), 1U);
  EXPECT_GT(timeline.get_delay(), PresentationTimeline::default_delay - tick_period);
}

TEST_F(PresentationTimelineTest, a_frame_is_due_before_an_early_request_for_it) {
  latch_time = 65ms;
  run_refreshes(10, tick_period);
  EXPECT_LE(timeline.get_arrival_deadline(timeline.get_due_tick(now + latch_time)), now + 1ms);
}

}  // namespace
}  // namespace twinrender
