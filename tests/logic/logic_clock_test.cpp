#include "logic/logic_clock.h"

#include <gtest/gtest.h>

namespace twinrender {
namespace {

constexpr TimePoint start{1000s};

TEST(LogicClock, peers_without_a_leader_do_not_drift) {
  std::array<LogicClock, 2> clocks;
  clocks[0].add_reading(start, {1, 50s}, true, true);
  TimePoint now = start;
  for (std::size_t step = 0; step < 10'000; ++step, now += 20ms) {
    clocks[(step + 1) % 2].add_reading(now + 3ms, clocks[step % 2].get_clock().read(now), false, true);
  }
  EXPECT_EQ(clocks[0].get_clock().read(now).tick_time, 50s + (now - start));
  EXPECT_EQ(clocks[1].get_clock().read(now).tick_time, 50s + (now - start) - 3ms);
}

TEST(LogicClock, follows_a_leader_whose_clock_is_slower) {
  LogicClock clock;
  for (int second = 0; second <= 1000; ++second) {
    clock.add_reading(start + second * 1s, {1, second * 999'900us}, true, true);
  }
  EXPECT_LT(std::chrono::abs(clock.get_clock().read(start + 1000s).tick_time - 999'900ms), 1ms);
}

TEST(LogicClock, followers_that_exchange_estimates_follow_a_leader_whose_clock_is_slower) {
  std::array<LogicClock, 2> clocks;
  for (int step = 0; step <= 2000; ++step) {
    const TimePoint now = start + step * 500ms;
    const TickClockReading reading{1, step * 499'950us};
    clocks[0].add_reading(now, reading, true, true);
    if (step >= 2) {
      clocks[1].add_reading(now, reading, true, true);
      clocks[step % 2].add_reading(now, clocks[1 - step % 2].get_clock().read(now), false, true);
    }
  }
  EXPECT_LT(std::chrono::abs(clocks[0].get_clock().read(start + 1000s).tick_time - 999'900ms), 1ms);
}

TEST(LogicClock, new_leader_continues_only_an_estimate_that_agrees_with_the_log) {
  const auto get_leading_epoch = [](const TickClockReading& estimate) {
    LogicClock clock;
    clock.add_reading(start, estimate, true, true);
    clock.start_leading(start, 9, {2, 50s}, 3031);
    return clock.get_clock().get_epoch();
  };
  EXPECT_EQ(get_leading_epoch({2, 51s}), 2U);
  EXPECT_EQ(get_leading_epoch({}), 9U);
  EXPECT_EQ(get_leading_epoch({1, 51s}), 9U);
  EXPECT_EQ(get_leading_epoch({2, 49s}), 9U);
}

TEST(LogicClock, new_leader_continues_a_second_hand_estimate_only_from_a_running_peer) {
  const auto get_leading_epoch = [](Duration sending_duration, bool is_first_hand) {
    LogicClock clock;
    clock.add_reading(start, {2, 51s}, false, is_first_hand);
    clock.add_reading(start + sending_duration, {2, 51s + sending_duration}, false, is_first_hand);
    clock.start_leading(start + 1s, 9, {2, 50s}, 3031);
    return clock.get_clock().get_epoch();
  };
  EXPECT_EQ(get_leading_epoch(130ms, true), 2U);
  EXPECT_EQ(get_leading_epoch(1ms, true), 9U);
  EXPECT_EQ(get_leading_epoch(130ms, false), 9U);
}

TEST(LogicClock, leader_supersedes_an_abandoned_epoch_without_a_jump) {
  LogicClock clock;
  clock.add_reading(start, {2, 51s}, true, true);
  clock.supersede_epoch(start, 9, 10);
  EXPECT_EQ(clock.get_clock().get_epoch(), 2U);
  clock.supersede_epoch(start, 9, 5);
  EXPECT_EQ(clock.get_clock().get_epoch(), 9U);
  EXPECT_EQ(clock.get_clock().read(start).tick_time, 51s);
}

}  // namespace
}  // namespace twinrender
