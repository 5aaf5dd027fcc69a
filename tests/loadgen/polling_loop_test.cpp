#include "loadgen/polling_loop.h"

#include <gtest/gtest.h>

#include <array>
#include <thread>

namespace twinrender {
namespace {

using Clock = std::chrono::steady_clock;

TEST(PollingLoop, a_neighbor_runs_the_passes_of_a_thread_that_does_not_wake) {
  int pass_count = 0;
  PollingLoop stalled([&] { return ++pass_count < 5 ? Clock::now() + 1ms : never; }, 100us);
  const TimePoint end_time = Clock::now() + 20s;
  PollingLoop running([&] { return pass_count < 5 && Clock::now() < end_time ? Clock::now() + 1ms : never; }, 100us);
  running.run_until_finished(std::array{&stalled});
  EXPECT_EQ(pass_count, 5);
  stalled.run_until_finished({});
  EXPECT_EQ(pass_count, 5);
}

TEST(PollingLoop, the_own_thread_rethrows_the_exception_of_a_pass_that_a_neighbor_ran) {
  int pass_count = 0;
  PollingLoop failing(
      [&]() -> TimePoint {
        ++pass_count;
        throw std::domain_error("the pass has failed");
      },
      100us);
  PollingLoop([] { return never; }, 100us).run_until_finished(std::array{&failing});
  EXPECT_EQ(pass_count, 1);
  EXPECT_THROW(failing.run_until_finished({}), std::domain_error);
  EXPECT_EQ(pass_count, 1);
}

TEST(PollingLoop, passes_of_one_loop_neither_overlap_nor_run_early) {
  struct Player {
    TimePoint run_pass() {
      EXPECT_FALSE(is_in_pass.exchange(true));
      EXPECT_GE(Clock::now(), due_time);
      std::this_thread::sleep_for(50us);
      const TimePoint next_time = due_time = ++pass_count < 200 ? Clock::now() + 100us : never;
      is_in_pass = false;
      return next_time;
    }

    std::atomic<bool> is_in_pass = false;
    int pass_count = 0;
    TimePoint due_time;
    PollingLoop loop{[this] { return run_pass(); }, 1us};
  };
  std::array<Player, 3> players;
  std::vector<std::jthread> threads;
  threads.reserve(players.size());
  for (std::size_t index = 0; index < players.size(); ++index) {
    threads.emplace_back([&, index] {
      players[index].loop.run_until_finished(
          std::array{&players[(index + 1) % players.size()].loop, &players[(index + 2) % players.size()].loop});
    });
  }
  threads.clear();
  for (const Player& player : players) {
    EXPECT_EQ(player.pass_count, 200);
  }
}

}  // namespace
}  // namespace twinrender
