#pragma once

#include <deque>

#include "logic/apply/input_applier.h"
#include "logic/apply/speculative_world.h"

namespace twinrender {

/// Applies inputs with optimistic concurrency control. Consecutive inputs of one session form a transaction. All
/// transactions first run concurrently against the unchanged stores. The calling thread then takes them in log order,
/// and commits the writes of each that is still valid, or runs it again.
class ParallelApplier {
 public:
  struct Result {
    Duration speculation_time{};  ///< Elapsed.
    Duration rule_time{};         ///< The same, summed over the threads.
    std::size_t repeated_input_count = 0;
  };

  Result apply_inputs(const GameLogic& logic, RulesWorld& world, std::span<const SessionInput> inputs,
                      const ApplySettings& settings, std::size_t thread_count);

 private:
  /// Consecutive transactions that one thread runs.
  struct alignas(cache_line_size) Task {
    std::span<const SessionInput> inputs;
    SpeculativeWorld world;
    Duration time{};
  };

  /// Returns the number of tasks.
  std::size_t assign_tasks(std::span<const SessionInput> inputs, std::size_t thread_count);
  /// Returns the number of inputs that it has run again.
  std::size_t commit_task(const GameLogic& logic, RulesWorld& world, const Task& task);

  /// They keep their buffers between entries.
  std::deque<Task> tasks_;
  WrittenIds written_ids_;
};

}  // namespace twinrender
