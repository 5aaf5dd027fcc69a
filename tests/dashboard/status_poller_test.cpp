#include "dashboard/status_poller.h"

#include <gtest/gtest.h>

namespace twinrender {
namespace {

const TimePoint distant_deadline = std::chrono::steady_clock::now() + std::chrono::hours(1);

TEST(StatusPoller, pending_query_delays_no_reply_and_is_not_repeated) {
  StatusPoller<int> poller;
  std::promise<void> timeout;
  poller.start_query("silent", [] { return 1; });
  ASSERT_EQ(poller.get_reply("silent", distant_deadline).status, 1);
  poller.start_query("silent", [future = timeout.get_future().share()]() -> int {
    future.wait();
    throw AdminError("timeout");
  });
  for (int value = 2; value < 5; ++value) {
    poller.start_query("silent", [] { return 0; });
    poller.start_query("healthy", [value] { return value; });
    EXPECT_EQ(poller.get_reply("silent", TimePoint{}).status, 1);
    EXPECT_EQ(poller.get_reply("healthy", distant_deadline).status, value);
  }
  timeout.set_value();
  EXPECT_EQ(poller.get_reply("silent", distant_deadline).error, "timeout");
}

TEST(StatusPoller, failed_nodes_have_a_limit_of_parallel_queries_that_spares_the_others) {
  std::atomic<std::size_t> running_count = 0;
  StatusPoller<int> poller;
  std::promise<void> timeout;
  const std::shared_future<void> future = timeout.get_future().share();
  for (std::size_t index = 0; index < 2 * StatusPoller<int>::thread_count; ++index) {
    const std::string key = std::to_string(index);
    poller.start_query(key, []() -> int { throw AdminError("timeout"); });
    ASSERT_EQ(poller.get_reply(key, distant_deadline).error, "timeout");
  }
  for (std::size_t index = 0; index < 2 * StatusPoller<int>::thread_count; ++index) {
    poller.start_query(std::to_string(index), [&running_count, future] {
      ++running_count;
      future.wait();
      return 0;
    });
  }
  poller.start_query("healthy", [] { return 1; });
  EXPECT_EQ(poller.get_reply("healthy", distant_deadline).status, 1);
  EXPECT_LE(running_count, StatusPoller<int>::thread_count);
  timeout.set_value();
}

}  // namespace
}  // namespace twinrender
