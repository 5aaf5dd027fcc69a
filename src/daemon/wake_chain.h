#pragma once

#include <sys/types.h>

#include <atomic>
#include <mutex>
#include <optional>

#include "protocol/time.h"

namespace twinrender {

/// One worker's link in a chain of wake-ups. A wake-up with cold caches costs as much as several frames, so a lightly
/// loaded worker follows its predecessor: it runs on that worker's core, right after that worker's pass. It takes
/// another core as soon as the chain is busy for over half of the time. See journal/worker-balance.md.
class WakeChainLink {
 public:
  /// The worker must not follow if predecessor is null.
  void record_pass(TimePoint start_time, TimePoint end_time, const WakeChainLink* predecessor);
  /// Thread-safe.
  [[nodiscard]] bool is_following() const { return is_following_; }

 private:
  double load_ = 0;                         ///< The busy ratio of the wall-clock time, so it includes stolen time.
  TimePoint overload_time_ = distant_past;  ///< When the worker last could not have followed.
  /// The successor's thread reads these two, and the predecessor's is_following_.
  std::atomic<double> chain_load_ = 0;  ///< Of this worker and those that it follows.
  std::atomic<TimePoint> end_time_ = distant_past;
  std::atomic<bool> is_following_ = false;
};

/// The CPU affinity of one thread. It is thread-safe.
class ThreadAffinity {
 public:
  /// Selects the calling thread.
  void attach_thread();
  /// Confines the thread to core. Without one, it restores the affinity of the process's main thread.
  void set_core(std::optional<int> core);

 private:
  std::mutex mutex_;
  pid_t thread_id_ = 0;
  std::optional<int> core_;
};

}  // namespace twinrender
