#include "runtime/pause_meter.h"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

namespace twinrender {
namespace {

using Clock = std::chrono::steady_clock;

TEST(PauseMeter, reports_a_stop_of_the_process_until_a_later_start_time) {
  constexpr Duration stop_duration = 600ms;
  const PauseMeter meter([] {});
  const TimePoint start_time = Clock::now();
  const pid_t child_id = ::fork();
  if (child_id == 0) {
    ::kill(::getppid(), SIGSTOP);
    std::this_thread::sleep_for(2 * stop_duration);
    ::kill(::getppid(), SIGCONT);
    ::_exit(0);
  }
  ASSERT_EQ(::waitpid(child_id, nullptr, 0), child_id);
  EXPECT_GE(meter.get_longest_pause(start_time), stop_duration);
  while (meter.get_longest_pause(Clock::now()) >= stop_duration) {
    std::this_thread::sleep_for(PauseMeter::sample_interval);
  }
  EXPECT_GE(meter.get_longest_pause(start_time), stop_duration);
}

}  // namespace
}  // namespace twinrender
