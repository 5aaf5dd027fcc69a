#include "daemon/wake_chain.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <array>
#include <thread>

namespace twinrender {
namespace {

constexpr Duration poll_interval = 4ms;

class WakeChain : public testing::Test {
 protected:
  /// Each worker from first_index on is busy for busy_time per poll. Returns which workers then follow.
  std::array<bool, 4> run_workers(Duration duration, Duration busy_time, std::size_t first_index = 0) {
    for (const TimePoint end_time = now + duration; now < end_time; now += poll_interval) {
      for (std::size_t index = first_index; index < links.size(); ++index) {
        links.at(index).record_pass(now, now + busy_time, index > 0 ? &links.at(index - 1) : nullptr);
      }
    }
    return {links[0].is_following(), links[1].is_following(), links[2].is_following(), links[3].is_following()};
  }

  TimePoint now{1h};
  std::array<WakeChainLink, 4> links;
};

TEST_F(WakeChain, has_as_many_workers_as_fit_half_of_a_core) {
  EXPECT_EQ(run_workers(2s, 300us), (std::array{false, true, true, true}));
  EXPECT_EQ(run_workers(5s, 800us), (std::array{false, true, false, true}));
  EXPECT_EQ(run_workers(2s, 1200us), (std::array{false, false, false, false}));
}

TEST_F(WakeChain, ends_within_two_ticks_of_saturation_and_returns_a_second_after_it) {
  run_workers(2s, 300us);
  EXPECT_EQ(run_workers(2 * tick_period, poll_interval), (std::array{false, false, false, false}));
  EXPECT_EQ(run_workers(900ms, 300us), (std::array{false, false, false, false}));
  EXPECT_EQ(run_workers(500ms, 300us), (std::array{false, true, true, true}));
}

TEST_F(WakeChain, leaves_a_worker_that_no_longer_runs) {
  run_workers(2s, 300us);
  EXPECT_EQ(run_workers(2 * tick_period, 300us, 1), (std::array{false, false, true, true}));
  EXPECT_EQ(run_workers(5s, 300us, 1), (std::array{false, false, true, true}));
}

TEST(ThreadAffinity, returns_to_the_affinity_of_the_process) {
  const auto count_cores = [] {
    cpu_set_t cores{};
    sched_getaffinity(0, sizeof cores, &cores);
    return CPU_COUNT(&cores);
  };
  const int core_count = count_cores();
  const std::jthread thread([&] {
    ThreadAffinity affinity;
    affinity.attach_thread();
    affinity.set_core(sched_getcpu());
    EXPECT_EQ(count_cores(), 1);
    affinity.set_core(std::nullopt);
    EXPECT_EQ(count_cores(), core_count);
  });
}

}  // namespace
}  // namespace twinrender
