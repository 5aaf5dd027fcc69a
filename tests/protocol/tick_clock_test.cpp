#include "protocol/tick_clock.h"

#include <gtest/gtest.h>

namespace twinrender {
namespace {

constexpr TimePoint origin{100s};

TEST(TickClock, least_delayed_reading_sets_the_clock) {
  TickClock clock;
  clock.add_reading(origin, {}, 2ms);
  EXPECT_EQ(clock.read(origin).epoch, 0U);
  clock.add_reading(origin + 1s + 9ms, {1, 1s}, 2ms);
  clock.add_reading(origin + 1100ms + 2ms, {1, 1100ms}, 2ms);
  clock.add_reading(origin + 1200ms + 30ms, {1, 1200ms}, 2ms);
  EXPECT_EQ(clock.get_seal_time(120), origin + 2s);
  EXPECT_EQ(clock.read(origin + 3s).tick_time, 3s);
}

TEST(TickClock, higher_epoch_replaces_the_estimate_and_lower_is_ignored) {
  TickClock clock;
  clock.add_reading(origin, {1, 0s}, 0s);
  clock.add_reading(origin + 5s, {2, 1s}, 0s);
  clock.add_reading(origin + 5s, {1, 5s}, 0s);
  EXPECT_EQ(clock.get_epoch(), 2U);
  EXPECT_EQ(clock.get_seal_time(0), origin + 4s);
}

TEST(TickClock, follows_a_slower_leader) {
  TickClock clock;
  for (Duration time = 0s; time <= 100s; time += 100ms) {
    clock.add_reading(origin + time, {1, time - time / 1000}, 0s);
  }
  EXPECT_GE(clock.read(origin + 100s).tick_time, 99'900ms);
  EXPECT_LE(clock.read(origin + 100s).tick_time, 99'904ms);
}

}  // namespace
}  // namespace twinrender
