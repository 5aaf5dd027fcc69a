#include "client/attempts/replacement_backoff.h"

#include <gtest/gtest.h>

namespace twinrender {
namespace {

TEST(ReplacementBackoff, doubles_from_the_second_failure_until_a_source_stays_healthy) {
  ReplacementBackoff backoff;
  TimePoint now{100s};
  const auto measure_delay = [&](Duration healthy_time) {
    backoff.record_health(now, false);
    now += healthy_time;
    backoff.record_health(now, true);
    backoff.record_failure(now);
    const TimePoint failure_time = now;
    while (!backoff.has_ended(now)) {
      now += 1ms;
    }
    return now - failure_time;
  };
  for (const Duration expected : {0ms, 100ms, 200ms, 400ms, 800ms, 1500ms, 1500ms}) {
    EXPECT_EQ(measure_delay(settling_time - 1ms), expected);
  }
  EXPECT_EQ(measure_delay(settling_time), 0ms);
}

}  // namespace
}  // namespace twinrender
