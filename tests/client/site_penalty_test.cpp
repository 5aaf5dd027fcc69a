#include "client/sites/site_penalty.h"

#include <gtest/gtest.h>

#include "client/sites/attempt_limiter.h"

namespace twinrender {
namespace {

constexpr TimePoint start_time{100s};

TEST(SitePenalty, doubles_up_to_its_maximum) {
  SitePenalty penalty;
  for (const Duration expected : {2s, 4s, 8s, 16s, 32s, 64s, 64s}) {
    EXPECT_EQ(penalty.add_failure(start_time, failure_penalty), expected);
  }
}

TEST(SitePenalty, decays_between_failures) {
  SitePenalty penalty;
  EXPECT_EQ(penalty.add_failure(start_time, 32s), 32s);
  EXPECT_EQ(penalty.add_failure(start_time + 2 * penalty_max, failure_penalty), 16s);
  EXPECT_EQ(penalty.add_failure(start_time + 1h, failure_penalty), failure_penalty);
}

TEST(AttemptLimiter, limits_attempts_only_for_one_window_after_a_failure) {
  AttemptLimiter limiter;
  for (std::size_t count = 0; count < AttemptLimiter::attempt_count_max; ++count) {
    limiter.record_attempt(start_time);
  }
  EXPECT_TRUE(limiter.is_attempt_allowed(start_time, false));
  limiter.record_failure(start_time);
  EXPECT_FALSE(limiter.is_attempt_allowed(start_time, false));
  EXPECT_TRUE(limiter.is_attempt_allowed(start_time, true));
  EXPECT_TRUE(limiter.is_attempt_allowed(start_time + damping_window, false));
}

}  // namespace
}  // namespace twinrender
