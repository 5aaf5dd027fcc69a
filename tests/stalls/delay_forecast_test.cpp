#include "protocol/delay_forecast.h"

#include <gtest/gtest.h>

namespace twinrender {
namespace {

class DelayForecastTest : public testing::Test {
 protected:
  /// Records count delays of length, each interval after the previous one, and returns the forecast.
  Duration record_delays(int count, Duration length, Duration interval) {
    for (int index = 0; index < count; ++index) {
      now += interval;
      forecast.record_delay(now, length, 150ms);
    }
    return forecast.get_length(now);
  }

  TimePoint now{100s};
  DelayForecast forecast;
};

TEST_F(DelayForecastTest, jitter_and_rare_short_delays_predict_nothing) {
  EXPECT_EQ(record_delays(1000, 8ms, 10ms), 0ms);
  EXPECT_EQ(record_delays(100, 14ms, 2s), 0ms);
}

TEST_F(DelayForecastTest, the_late_frames_of_one_stall_predict_nothing) {
  for (const Duration length : {40ms, 60ms, 44ms, 28ms, 12ms}) {
    EXPECT_EQ(record_delays(1, length, 1ms), 0ms);
  }
}

TEST_F(DelayForecastTest, two_short_delays_in_succession_predict_a_long_one) {
  EXPECT_GT(record_delays(2, 13ms, 30ms), 2 * tick_period);
}

TEST_F(DelayForecastTest, long_delays_predict_their_own_length_until_the_next) {
  EXPECT_EQ(record_delays(2, 40ms, 25s), 40ms);
  EXPECT_EQ(forecast.get_length(now + 50s), 40ms);
  EXPECT_EQ(forecast.get_length(now + 60s), 0ms);
}

TEST_F(DelayForecastTest, neither_an_outlier_nor_delays_above_the_limit_count) {
  record_delays(3, 40ms, 1s);
  EXPECT_EQ(record_delays(1, 130ms, 1s), 40ms);
  EXPECT_EQ(record_delays(3, 200ms, 1s), 40ms);
}

TEST_F(DelayForecastTest, a_prediction_outlasts_its_cause_in_proportion) {
  record_delays(3, 13ms, 30ms);
  EXPECT_EQ(forecast.get_length(now + 1s), 0ms);
  const Duration length = record_delays(100, 13ms, 30ms);
  EXPECT_EQ(forecast.get_length(now + 5s), length);
  EXPECT_EQ(forecast.get_length(now + 7s), 0ms);
}

TEST_F(DelayForecastTest, short_delays_do_not_prolong_the_prediction_of_long_ones) {
  record_delays(2, 100ms, 1s);
  EXPECT_LT(record_delays(400, 13ms, 30ms), 60ms);
}

}  // namespace
}  // namespace twinrender
