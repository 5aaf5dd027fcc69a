#pragma once

#include <absl/functional/function_ref.h>
#include <sys/types.h>

#include <atomic>
#include <condition_variable>
#include <list>
#include <mutex>
#include <stop_token>

#include "protocol/time.h"

namespace twinrender {

/// Starts renderer creations in arrival order, while the started ones leave a core free. Many costly creations on one
/// core would all end after their clients' timeouts. Thread-safe. See journal/cpu-bound-renderer-creation.md.
class CreationQueue {
 public:
  /// Waits until one of core_count cores is free, and calls create, which must not throw. Returns without that call if
  /// stop_token has a stop request by then.
  void run_creation(double core_count, const std::stop_token& stop_token, absl::FunctionRef<void()> create);
  /// Takes the CPU time of each successful creation, including those outside this queue.
  void record_cpu_time(Duration cpu_time);

 private:
  struct Creation {
    pid_t thread_id = 0;
    clockid_t cpu_clock{};
    Duration start_cpu_time{};
    TimePoint start_time;
    bool has_started = false;
    std::condition_variable_any condition;
  };

  /// Returns the share of a core, from 0 to 1, that a started creation occupies.
  [[nodiscard]] double measure_core_share(const Creation& creation, TimePoint now) const;
  void start_creations(double core_count);

  std::atomic<Duration> last_cpu_time_{};
  std::atomic<Duration> expected_cpu_time_{};
  std::mutex mutex_;  ///< Guards the lists and their creations. No worker takes it.
  std::list<Creation*> waiting_;
  std::list<Creation*> started_;
};

}  // namespace twinrender
