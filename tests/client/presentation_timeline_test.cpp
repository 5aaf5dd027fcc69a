#include "client/playout/presentation_timeline.h"

#include <gtest/gtest.h>

#include <random>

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

TEST_F(PresentationTimelineTest, a_latch_time_above_200_ms_needs_a_second_refresh) {
  run_refreshes(10, tick_period);
  latch_time = 900ms;
  run_refreshes(1, tick_period);
  EXPECT_EQ(timeline.get_latch_time(), 200ms);
  run_refreshes(1, tick_period);
  EXPECT_EQ(timeline.get_latch_time(), 900ms);
}

TEST_F(PresentationTimelineTest, drift_is_corrected_only_after_a_deferral) {
  run_refreshes(3000, tick_period - 17us, true);
  EXPECT_EQ(timeline.get_correction_count(), 0U);
  run_refreshes(1, tick_period - 17us);
  EXPECT_EQ(timeline.get_correction_count(), 1U);
  EXPECT_GT(timeline.get_delay(), PresentationTimeline::default_delay - tick_period);
}

TEST_F(PresentationTimelineTest, a_stale_first_reading_is_corrected_despite_a_deferral) {
  timeline.add_clock_reading(now, {1, now.time_since_epoch() - 2s}, {});
  run_refreshes(1, tick_period, true);
  EXPECT_LT(timeline.get_delay(), PresentationTimeline::default_delay + tick_period);
}

TEST_F(PresentationTimelineTest, the_clock_steps_back_only_if_no_delay_or_state_explains_the_estimate) {
  run_refreshes(1, tick_period);
  const Tick tick = timeline.get_current_tick(now);
  const TickClockReading reading{1, now.time_since_epoch() - 2s};
  const Tick earlier_tick = get_sealing_tick(reading);
  timeline.follow_clock_step(now, reading, 2s, earlier_tick);
  EXPECT_EQ(timeline.get_current_tick(now), tick);

  PresentationTimeline with_current_state = timeline;
  with_current_state.follow_clock_step(now, {1, now.time_since_epoch()}, 10ms, tick);
  with_current_state.follow_clock_step(now, reading, 10ms, earlier_tick);
  EXPECT_EQ(with_current_state.get_current_tick(now), tick);

  timeline.follow_clock_step(now, reading, 10ms, earlier_tick);
  EXPECT_EQ(timeline.get_current_tick(now), earlier_tick);
}

TEST_F(PresentationTimelineTest, a_frame_is_due_before_an_early_request_for_it) {
  latch_time = 65ms;
  run_refreshes(10, tick_period);
  EXPECT_LE(timeline.get_arrival_deadline(timeline.get_due_tick(now + latch_time)), now + 1ms);
}

TEST_F(PresentationTimelineTest, display_jitter_of_5_ms_rarely_repeats_or_skips_a_tick) {
  run_refreshes(10, tick_period);
  std::mt19937 random(1);
  std::uniform_int_distribution<int> jitter_us(-5000, 5000);
  Tick tick = timeline.get_due_tick(now + latch_time - tick_period);
  int error_count = 0;
  for (int index = 0; index < 36'000; ++index, now += tick_period) {
    const TimePoint call_time = now + jitter_us(random) * 1us;
    timeline.add_clock_reading(call_time, {1, call_time.time_since_epoch()}, {});
    timeline.handle_refresh(call_time, call_time + latch_time, false);
    const Tick expected_tick = tick + 1;
    tick = timeline.get_due_tick(call_time + latch_time);
    error_count += tick == expected_tick ? 0 : 1;
  }
  // Two early refreshes in a row look like a rising rate, and repeat a tick.
  EXPECT_LT(error_count, 100);
}

}  // namespace
}  // namespace twinrender
