#include "loadgen/player_limiter.h"

#include <gtest/gtest.h>

namespace twinrender {
namespace {

/// A thread that can play 500 players, in virtual time.
class PlayerLimit : public testing::Test {
 protected:
  /// Returns the fewest players that were played at any time.
  std::size_t play_players(std::size_t player_count, Duration duration, Duration stall = {}) {
    std::size_t played_count_min = player_count;
    for (const TimePoint end_time = now + duration; now < end_time; now = std::max(now, event_time + 1ms)) {
      const std::size_t played_count = std::min(limiter.get_limit().value_or(player_count), player_count);
      const Duration step = std::min<Duration>(now - event_time, 2ms);
      const Duration busy_time = step * static_cast<int>(played_count) / 500 + std::exchange(stall, {});
      event_time += step;
      now += busy_time;
      limiter.record_pass(now, busy_time, now - event_time, player_count);
      played_count_min = std::min(played_count_min, played_count);
    }
    return played_count_min;
  }

  TimePoint now;
  TimePoint event_time;
  PlayerLimiter limiter{now};
};

TEST_F(PlayerLimit, is_not_set_by_stalls) {
  for (const Duration stall : {50ms, 300ms, 2000ms}) {
    EXPECT_EQ(play_players(300, 3 * stall, stall), 300U);
  }
}

TEST_F(PlayerLimit, keeps_an_overloaded_thread_near_its_capacity_and_ends_with_the_overload) {
  play_players(1000, 10s);
  EXPECT_GE(play_players(1000, 10s), 420U);
  EXPECT_LT(now - event_time, 10ms);
  play_players(400, 1s);
  EXPECT_EQ(limiter.get_limit(), std::nullopt);
}

TEST_F(PlayerLimit, is_not_set_by_a_short_or_slight_overload) {
  EXPECT_EQ(play_players(1000, 1s), 1000U);
  EXPECT_EQ(play_players(300, 3s), 300U);
  EXPECT_EQ(play_players(510, 4s), 510U);
}

}  // namespace
}  // namespace twinrender
