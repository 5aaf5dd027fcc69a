#include "client/rate/uplink_budget.h"

#include <gtest/gtest.h>

namespace twinrender {
namespace {

constexpr std::size_t update_size = 170;

/// Sends updates through a bottleneck with an unlimited queue.
class UplinkBudgetTest : public testing::Test {
 protected:
  /// Returns the highest update interval.
  int send_updates(Duration duration, double bytes_per_s, Duration path_delay = 5ms) {
    int interval_max = 0;
    for (const TimePoint end_time = now + duration; now < end_time; now += tick_period) {
      for (; !arrivals.empty() && arrivals.front().first <= now; arrivals.erase(arrivals.begin())) {
        budget.record_feedback(now, arrivals.front().second, update_size);
      }
      if (++unsent_count >= budget.get_update_interval()) {
        unsent_count = 0;
        idle_time = std::max(idle_time, now) + from_seconds(update_size / bytes_per_s);
        arrivals.emplace_back(idle_time + path_delay, idle_time + path_delay - now);
        budget.plan_updates(now, update_size, 0);
      }
      interval_max = std::max(interval_max, budget.get_update_interval());
    }
    return interval_max;
  }

  UplinkBudget budget;
  TimePoint now{100s};
  TimePoint idle_time;
  int unsent_count = 0;
  /// Each element is an arrival time and a delay.
  std::vector<std::pair<TimePoint, Duration>> arrivals;
};

TEST_F(UplinkBudgetTest, a_longer_path_lowers_no_update_rate) {
  send_updates(1s, 1e6);
  EXPECT_EQ(send_updates(2s, 1e6, 200ms), 1);
}

TEST_F(UplinkBudgetTest, a_slow_link_gets_fewer_updates_until_it_is_fast_again) {
  send_updates(1s, 1e6);
  send_updates(5s, 4000);
  for (int index = 0; index < 100; ++index) {
    EXPECT_GT(send_updates(100ms, 4000), 1);
    EXPECT_LT(idle_time - now, 200ms);
  }
  send_updates(1500ms, 1e6);
  EXPECT_EQ(send_updates(5s, 1e6), 1);
}

TEST_F(UplinkBudgetTest, repeats_at_most_double_the_delivered_bytes_and_stop_without_feedback) {
  send_updates(1s, 1e6);
  EXPECT_NEAR(static_cast<double>(budget.get_input_size_max()), update_size, 10);
  budget.plan_updates(now + 1s, update_size, 8000);
  EXPECT_EQ(budget.get_input_size_max(), 0U);
}

}  // namespace
}  // namespace twinrender
