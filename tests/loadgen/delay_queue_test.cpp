#include "loadgen/delay_queue.h"

#include <gtest/gtest.h>

#include <map>

#include "protocol/seeded_random.h"

namespace twinrender {
namespace {

TEST(DelayQueue, orders_by_arrival_time_then_by_insertion) {
  SeededRandom random(1);
  DelayQueue queue;
  std::multimap<TimePoint, std::uint16_t> expected;
  for (std::uint16_t step = 0; step < 20'000; ++step) {
    if (expected.empty() || random.draw_bernoulli(0.5)) {
      const TimePoint time(Duration(step / 10 + random() % 10));
      queue.push({time, {}, {.port = step}});
      expected.emplace(time, step);
    } else {
      ASSERT_EQ(queue.pop().peer.port, expected.extract(expected.begin()).mapped());
    }
    ASSERT_EQ(queue.get_next_time(), expected.empty() ? never : expected.begin()->first);
  }
}

}  // namespace
}  // namespace twinrender
