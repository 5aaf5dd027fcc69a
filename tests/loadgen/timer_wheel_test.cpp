#include "loadgen/timer_wheel.h"

#include <gmock/gmock.h>

namespace twinrender {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr TimePoint start{1s};

std::vector<std::uint32_t> collect_expired(TimerWheel& wheel, TimePoint now) {
  std::vector<std::uint32_t> indexes;
  wheel.expire_timers(now, [&](std::uint32_t index) { indexes.push_back(index); });
  return indexes;
}

TEST(TimerWheel, timers_expire_once_in_order_at_their_earliest_deadline) {
  TimerWheel wheel(3, start);
  wheel.schedule(0, start + 9ms);
  wheel.schedule(0, start + 5ms);
  wheel.schedule(1, start + 3ms);
  wheel.schedule(1, start + 7ms);
  wheel.schedule(2, start - 1ms);
  EXPECT_THAT(collect_expired(wheel, start + 3ms - 1ns), ElementsAre(2));
  EXPECT_THAT(collect_expired(wheel, start + 5ms + TimerWheel::resolution), ElementsAre(1, 0));
  EXPECT_THAT(collect_expired(wheel, start + 1s), IsEmpty());
}

TEST(TimerWheel, distant_timer_expires_early_and_can_be_scheduled_again) {
  TimerWheel wheel(1, start);
  wheel.schedule(0, never);
  int expiry_count = 0;
  wheel.expire_timers(start + 3 * TimerWheel::slot_count * TimerWheel::resolution, [&](std::uint32_t index) {
    ++expiry_count;
    wheel.schedule(index, never);
  });
  EXPECT_EQ(expiry_count, 3);
}

}  // namespace
}  // namespace twinrender
