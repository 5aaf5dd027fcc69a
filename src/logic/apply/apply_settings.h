#pragma once

#include <functional>

#include "protocol/time.h"

namespace twinrender {

class TaskPool;

/// How a node runs the rules. None of it affects their results.
struct ApplySettings {
  /// Null for serial apply.
  TaskPool* pool = nullptr;
  /// Measures the cost of inputs. The threads of pool call it too.
  std::function<TimePoint()> read_clock = [] { return TimePoint{}; };
  /// Uses all threads of pool whatever the cost, which makes cheap rules slower. It is for tests and benchmarks of
  /// parallel apply. See journal/parallel-apply.md.
  bool is_parallel_forced = false;
  /// A thread of pool calls it when a speculation ahead of its entry ends. It may be empty.
  std::function<void()> handle_speculation_end;
};

struct ApplyStatistics {
  std::uint64_t speculated_input_count = 0;
  /// Of those, the ones that ran again, since an earlier input had changed what they read or since they threw.
  std::uint64_t repeated_input_count = 0;
  std::uint64_t early_input_count = 0;  ///< Of the speculated ones, those that ran ahead of their entry.
  Duration total_time{};                ///< Elapsed while inputs were applied.
  Duration speculation_time{};          ///< The part of it in which the threads ran.
  Duration early_time{};                ///< The part of that which preceded the entries.
};

}  // namespace twinrender
