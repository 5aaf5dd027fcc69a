#pragma once

#include <array>
#include <atomic>
#include <deque>
#include <thread>

#include "protocol/time.h"

namespace twinrender {

struct HostStall {
  TimePoint start_time;
  TimePoint end_time;

  [[nodiscard]] Duration get_length() const { return end_time - start_time; }
};

/// The recent times in which one core did not run an ordinary thread. One thread writes, and any may read.
class CoreStallLog {
 public:
  /// The writer records a run at this interval. A stall starts with its last run, and so up to this much too early.
  static constexpr Duration run_interval = 4ms;

  explicit CoreStallLog(TimePoint now) : run_time_(now) {}

  void record_run(TimePoint now);
  /// Returns the longest part of one stall that lies within interval, which must not end in the future. It is empty
  /// if there is none.
  [[nodiscard]] HostStall find_longest_stall(const HostStall& interval) const;

 private:
  struct Entry {
    std::atomic<TimePoint> start_time = distant_past;
    std::atomic<TimePoint> end_time = distant_past;
  };

  std::atomic<TimePoint> run_time_;
  std::array<Entry, 64> entries_;
  std::size_t stall_count_ = 0;
};

/// Measures the stalls of each core of this process's affinity, with a thread that does nothing else.
class CpuStallProbe {
 public:
  CpuStallProbe();

  /// Returns the longest result of CoreStallLog::find_longest_stall() among the cores. Thread-safe.
  [[nodiscard]] HostStall find_longest_stall(const HostStall& interval) const;

 private:
  std::deque<CoreStallLog> logs_;
  std::deque<std::jthread> threads_;
};

}  // namespace twinrender
