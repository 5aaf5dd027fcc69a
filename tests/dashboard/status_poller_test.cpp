#include "dashboard/status_poller.h"

#include <gtest/gtest.h>

namespace twinrender {
namespace {

TEST(StatusPoller, pending_query_delays_no_reply_and_is_not_repeated) {
  StatusPoller<int> poller;
  std::promise<void> timeout;
  poller.start_query("silent", [] { return 1; });
  ASSERT_EQ(poller.get_reply("silent", TimePoint{}).status, 1);
  poller.start_query("silent", [future = timeout.get_future().share()]() -> int {
    future.wait();
    throw AdminError("timeout");
  });
  const TimePoint distant_deadline = std::chrono::steady_clock::now() + std::chrono::hours(1);
  for (int value = 2; value < 5; ++value) {
    poller.start_query("silent", [] { return 0; });
    poller.start_query("healthy", [value] { return value; });
    EXPECT_EQ(poller.get_reply("silent", TimePoint{}).status, 1);
    EXPECT_EQ(poller.get_reply("healthy", distant_deadline).status, value);
  }
  timeout.set_value();
  EXPECT_EQ(poller.get_reply("silent", distant_deadline).error, "timeout");
}

}  // namespace
}  // namespace twinrender
