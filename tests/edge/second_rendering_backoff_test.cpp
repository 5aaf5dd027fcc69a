#include "edge/second_rendering_backoff.h"

#include <gtest/gtest.h>

namespace twinrender {
namespace {

constexpr Duration update_interval = 50ms;
constexpr std::size_t instance_count = 20;

class SecondRenderingBackoffTest : public testing::Test {
 protected:
  /// Returns for how much of duration the second renderings were paused.
  Duration advance_time(Duration duration) {
    Duration paused_time{};
    for (auto count = duration / update_interval; count > 0; --count) {
      backoff.update_state(update_interval, instance_count);
      paused_time += backoff.is_paused() ? update_interval : Duration{};
    }
    return paused_time;
  }

  Duration repeat_worker_delay(Duration delay, Duration period, int count) {
    Duration paused_time{};
    for (; count > 0; --count) {
      backoff.record_worker_delay(delay);
      paused_time += advance_time(period);
    }
    return paused_time;
  }

  SecondRenderingBackoff backoff;
};

TEST_F(SecondRenderingBackoffTest, one_stall_of_any_length_causes_no_pause) {
  EXPECT_EQ(repeat_worker_delay(2s, 20s, 1), 0s);
}

TEST_F(SecondRenderingBackoffTest, delays_for_under_1_percent_of_the_time_cause_no_pause) {
  EXPECT_EQ(repeat_worker_delay(25ms, 3s, 100), 0s);
}

TEST_F(SecondRenderingBackoffTest, recurring_backlogs_pause_until_at_most_16_s_after_the_last) {
  repeat_worker_delay(200ms, 4s, 1);
  EXPECT_EQ(repeat_worker_delay(200ms, 4s, 20), 80s);
  EXPECT_LE(advance_time(60s), 12s);
}

TEST_F(SecondRenderingBackoffTest, a_burst_of_stalls_pauses_for_at_most_twice_its_duration) {
  repeat_worker_delay(40ms, 100ms, 10);
  EXPECT_TRUE(backoff.is_paused());
  EXPECT_LE(advance_time(60s), 2s);
}

TEST_F(SecondRenderingBackoffTest, downlink_delays_count_from_half_of_the_instances_on) {
  const auto repeat_reports = [&](std::size_t report_count) {
    for (int round = 0; round < 5; ++round) {
      for (std::size_t index = 0; index < instance_count; ++index) {
        backoff.record_downlink_delay(index < report_count ? 100ms : 0ms);
      }
      advance_time(1s);
    }
  };
  repeat_reports(instance_count / 2 - 1);
  EXPECT_FALSE(backoff.is_paused());
  repeat_reports(instance_count / 2);
  EXPECT_TRUE(backoff.is_paused());
}

}  // namespace
}  // namespace twinrender
