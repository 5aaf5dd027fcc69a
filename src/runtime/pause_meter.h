#pragma once

#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "protocol/time.h"

namespace twinrender {

/// Measures the pauses of the whole process, on a thread that does nothing else. A thread that computes or blocks
/// cannot tell its own delay from a stop of the process or of its machine.
class PauseMeter {
 public:
  /// A result exceeds the true pause by up to this much.
  static constexpr Duration sample_interval = 50ms;

  /// initialize_thread must give the new thread a priority at which no other one of this process starves it.
  explicit PauseMeter(std::function<void()> initialize_thread);

  /// Returns the longest pause that has ended after start_time or still lasts. Thread-safe.
  [[nodiscard]] Duration get_longest_pause(TimePoint start_time) const;

 private:
  struct Pause {
    TimePoint end_time;
    Duration duration{};
  };

  void run_thread(const std::stop_token& stop_token);

  mutable std::mutex mutex_;
  /// Each is longer than all later ones. The last one ends with the latest sample.
  std::vector<Pause> pauses_{{std::chrono::steady_clock::now()}};
  std::jthread thread_;
};

}  // namespace twinrender
