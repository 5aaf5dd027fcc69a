#include "loadgen/polling_loop.h"

#include <thread>

namespace twinrender {

void PollingLoop::run_until_finished(std::span<PollingLoop* const> neighbors) {
  using Clock = std::chrono::steady_clock;
  while (due_time_.load() != never) {
    const TimePoint start_time = Clock::now();
    // If a neighbor's thread is in this loop's pass, due_time_ is still that pass's.
    const TimePoint wake_time_min = try_run_pass(start_time) ? start_time : start_time + takeover_delay_;
    for (PollingLoop* neighbor : neighbors) {
      if (const TimePoint now = Clock::now(); now < due_time_.load()) {
        neighbor->try_run_pass(now - takeover_delay_);
      }
    }
    if (const TimePoint due_time = due_time_; due_time != never) {
      std::this_thread::sleep_until(std::max(due_time, wake_time_min));
    }
  }
  if (exception_) {
    std::rethrow_exception(exception_);
  }
}

bool PollingLoop::try_run_pass(TimePoint time) {
  if (time < due_time_.load()) {
    return false;
  }
  const std::unique_lock lock(pass_mutex_, std::try_to_lock);
  if (!lock || time < due_time_.load()) {
    return false;
  }
  try {
    due_time_ = run_pass_();
  } catch (...) {
    exception_ = std::current_exception();
    due_time_ = never;
  }
  return true;
}

}  // namespace twinrender
