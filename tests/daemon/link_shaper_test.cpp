#include "emulation/link_shaper.h"

#include <gtest/gtest.h>

namespace twinrender {
namespace {

constexpr TimePoint start_time{1s};

TEST(LinkShaper, delayed_bytes_postpone_later_bytes) {
  LinkShaper shaper;
  shaper.add_bytes(start_time + 8ms, 6);
  shaper.add_bytes(start_time, 6);
  EXPECT_EQ(shaper.take_bytes(start_time + 7ms, 1000), 0);
  EXPECT_EQ(shaper.get_deadline(), start_time + 8ms);
  EXPECT_EQ(shaper.take_bytes(start_time + 8ms, 1000), 12);
  EXPECT_EQ(shaper.get_deadline(), never);
}

TEST(LinkShaper, the_rate_holds_with_late_timers_and_its_removal_releases_the_backlog) {
  LinkShaper shaper;
  shaper.set_rate(800);
  shaper.add_bytes(start_time, 500'000);
  std::size_t size = 0;
  TimePoint now = start_time;
  for (; now < start_time + 2s; now = shaper.get_deadline() + 1ms) {
    size += shaper.take_bytes(now, 1'000'000);
  }
  EXPECT_NEAR(size, 200'000, 2000);
  shaper.set_rate(0);
  EXPECT_EQ(size + shaper.take_bytes(now, 1'000'000), 500'000);
}

}  // namespace
}  // namespace twinrender
