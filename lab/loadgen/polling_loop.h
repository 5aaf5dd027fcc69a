#pragma once

#include <atomic>
#include <exception>
#include <functional>
#include <mutex>
#include <span>

#include "protocol/time.h"

namespace twinrender {

/// Runs the passes of one loop, one at a time. It has its own thread, but the threads of other loops take over a pass
/// for which that thread has not woken, as when its core is busy or stolen. See journal/load-generator.md.
class PollingLoop {
 public:
  /// run_pass returns when the next pass is due, or never after the last. Another thread takes over a pass that is
  /// takeover_delay overdue.
  PollingLoop(std::function<TimePoint()> run_pass, Duration takeover_delay)
      : run_pass_(std::move(run_pass)), takeover_delay_(takeover_delay) {}

  /// Returns after the last pass, and rethrows a pass's exception. While it is idle, it runs the overdue passes of
  /// neighbors.
  void run_until_finished(std::span<PollingLoop* const> neighbors);

 private:
  /// Runs the next pass if it is due by time, unless another thread is in a pass. Returns whether it has.
  bool try_run_pass(TimePoint time);

  std::function<TimePoint()> run_pass_;
  Duration takeover_delay_;
  std::mutex pass_mutex_;
  std::exception_ptr exception_;  ///< Set before due_time_ becomes never.
  std::atomic<TimePoint> due_time_ = distant_past;
};

}  // namespace twinrender
