#pragma once

#include <deque>

#include "logic/apply/input_applier.h"
#include "logic/apply/speculative_world.h"
#include "logic/apply/task_pool.h"

namespace twinrender {

/// Applies inputs with optimistic concurrency control. Consecutive inputs of one session form a transaction. All
/// transactions first run concurrently against the unchanged stores. One thread then takes them in log order, and
/// commits the writes of each that is still valid, or runs it again. When many of the remaining ones have become
/// invalid, the threads run those again against the stores as they are by then.
class ParallelApplier {
 public:
  struct Result {
    Duration speculation_time{};  ///< Elapsed.
    Duration rule_time{};         ///< The same, summed over the threads.
    std::size_t input_count = 0;  ///< That it has applied.
    std::size_t repeated_input_count = 0;
  };

  ParallelApplier() = default;
  ParallelApplier(const ParallelApplier&) = delete;
  ParallelApplier& operator=(const ParallelApplier&) = delete;
  ~ParallelApplier() { discard_speculation(); }

  /// Starts running inputs at tick on thread_count threads of the pool. base must not change until finish_speculation()
  /// or discard_speculation(), and the arguments must stay valid until commit_inputs() or the latter. The last thread
  /// calls handle_end, if there is one.
  void start_speculation(const GameLogic& logic, const RulesWorld& base, Tick tick,
                         std::span<const SessionInput> inputs, const ApplySettings& settings, std::size_t thread_count,
                         std::function<void()> handle_end = {});
  [[nodiscard]] bool has_speculation() const { return loop_ != nullptr; }
  [[nodiscard]] bool is_speculating() const { return loop_ != nullptr && !loop_->has_ended(); }
  /// Takes part in the speculation, if there is one, until it has ended.
  void finish_speculation();
  void discard_speculation();
  /// Returns for how many consecutive calls the changes of world have made most of a finished speculation invalid.
  [[nodiscard]] std::size_t count_useless_speculations(const RulesWorld& world);
  /// Applies a prefix of inputs, which is all of them if they are among the speculated ones and in their order. The
  /// speculation must have finished, and world may have changed since within the same tick.
  Result commit_inputs(const GameLogic& logic, RulesWorld& world, std::span<const SessionInput> inputs);

 private:
  /// Consecutive transactions that one thread runs.
  struct alignas(cache_line_size) Task {
    std::span<const SessionInput> inputs;
    SpeculativeWorld world;
    TimePoint start_time;
    TimePoint end_time;
    /// For each transaction, the index in world of its last run. It is empty while each has run once.
    std::vector<std::size_t> run_indexes;

    [[nodiscard]] std::size_t get_run_index(std::size_t index) const {
      return run_indexes.empty() ? index : run_indexes[index];
    }
  };

  void assign_tasks(std::span<const SessionInput> inputs, std::size_t thread_count);
  /// Adds the entities that world has changed since the last call, or since the speculation's start.
  void record_changes(const RulesWorld& world);
  /// Returns about how many inputs the changes of world have made invalid, from the task of first_task_index on.
  [[nodiscard]] std::size_t estimate_invalid_count(const RulesWorld& world, std::size_t first_task_index);
  /// Returns the number of inputs whose rules take about as long as waking the threads. It is at least 1.
  [[nodiscard]] std::size_t estimate_wake_input_count() const;
  /// Runs the invalid transactions from the task of first_task_index on again, on the threads.
  void respeculate_tasks(const GameLogic& logic, const RulesWorld& world, std::size_t first_task_index);
  /// Applies the first of inputs that belong to the task's transactions, and removes them. Returns the number of those
  /// that it has run again.
  std::size_t commit_task(const GameLogic& logic, RulesWorld& world, const Task& task,
                          std::span<const SessionInput>& inputs);

  /// They keep their buffers between entries. The first task_count_ are in use.
  std::deque<Task> tasks_;
  std::size_t task_count_ = 0;
  std::shared_ptr<TaskLoop> loop_;
  TaskPool* pool_ = nullptr;
  std::size_t thread_count_ = 0;
  std::size_t input_count_ = 0;
  std::size_t useless_speculation_count_ = 0;
  TimePoint start_time_;
  WrittenIds written_ids_;
  std::size_t recorded_change_count_ = 0;
};

}  // namespace twinrender
