#include "edge/stalls/long_path_detector.h"

#include <gtest/gtest.h>

namespace twinrender {
namespace {

constexpr TimePoint start_time{100s};

TEST(LongPathDetector, ignores_a_few_sessions) {
  LongPathDetector detector;
  EXPECT_FALSE(detector.update_state(start_time, 3, 3));
  EXPECT_FALSE(detector.update_state(start_time + 1min, 10, 400));
}

TEST(LongPathDetector, remembers_lasting_long_paths_but_no_delay_spike) {
  LongPathDetector detector;
  EXPECT_FALSE(detector.update_state(start_time, 0, 60));
  EXPECT_TRUE(detector.update_state(start_time + 4s, 60, 60));
  EXPECT_FALSE(detector.update_state(start_time + 5s, 0, 60));
  EXPECT_TRUE(detector.update_state(start_time + 20s, 10, 60));
  EXPECT_TRUE(detector.update_state(start_time + 2min, 0, 60));
  EXPECT_FALSE(detector.update_state(start_time + 10min, 0, 60));
}

}  // namespace
}  // namespace twinrender
