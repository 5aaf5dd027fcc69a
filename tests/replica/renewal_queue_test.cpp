#include "edge/replica/renewal_queue.h"

#include <gtest/gtest.h>

namespace twinrender {
namespace {

/// The registration of tick 10 has carried one renewal.
class RenewalQueueTest : public testing::Test {
 protected:
  RenewalQueueTest() {
    queue.add_renewal(1);
    EXPECT_EQ(count_renewals(0ms, 10), 1U);
  }

  std::size_t count_renewals(Duration time, Tick request_tick) {
    return queue.take_renewals(TimePoint(time), request_tick).size();
  }

  RenewalQueue queue;
};

TEST_F(RenewalQueueTest, is_acknowledged_only_by_a_registration_that_carried_it) {
  EXPECT_EQ(count_renewals(100ms, 16), 0U);
  queue.handle_lease(16);
  EXPECT_EQ(count_renewals(600ms, 46), 1U);
  queue.handle_lease(10);
  EXPECT_EQ(count_renewals(1100ms, 76), 0U);
}

TEST_F(RenewalQueueTest, is_not_acknowledged_by_the_tick_of_two_registrations) {
  EXPECT_EQ(count_renewals(100ms, 10), 0U);
  queue.handle_lease(10);
  EXPECT_EQ(count_renewals(600ms, 46), 1U);
}

TEST_F(RenewalQueueTest, keeps_a_renewal_that_is_newer_than_the_acknowledged_one) {
  queue.add_renewal(1);
  EXPECT_EQ(count_renewals(500ms, 40), 1U);
  queue.handle_lease(10);
  EXPECT_EQ(count_renewals(1000ms, 70), 1U);
}

TEST_F(RenewalQueueTest, repeats_nothing_on_a_displaced_edge) {
  queue.handle_lease(std::nullopt);
  EXPECT_EQ(count_renewals(500ms, 40), 0U);
}

}  // namespace
}  // namespace twinrender
