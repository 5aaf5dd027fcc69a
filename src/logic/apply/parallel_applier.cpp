#include "logic/apply/parallel_applier.h"

#include "logic/apply/input_prefetch.h"
#include "logic/apply/task_pool.h"

namespace twinrender {
namespace {

/// The last task leaves the other threads idle for about half of its time.
constexpr std::size_t tasks_per_thread = 16;

/// Returns the index after the transaction that contains the input at index.
std::size_t find_transaction_end(std::span<const SessionInput> inputs, std::size_t index) {
  const SessionId session_id = inputs[index].session_id;
  while (index < inputs.size() && inputs[index].session_id == session_id) {
    ++index;
  }
  return index;
}

void speculate_inputs(const GameLogic& logic, const RulesWorld& base, std::span<const SessionInput> inputs,
                      SpeculativeWorld& world) {
  world.reset(base);
  for (std::size_t start = 0, end = 0; start < inputs.size(); start = end) {
    end = find_transaction_end(inputs, start);
    world.run_transaction([&] {
      for (std::size_t index = start; index < end; ++index) {
        prefetch_input_batch(logic, base.get_entities(), inputs, index, [](SessionId, const auto& call) { call(); });
        logic.apply_input(world, inputs[index].session_id, inputs[index].payload);
      }
    });
  }
}

}  // namespace

std::size_t ParallelApplier::assign_tasks(std::span<const SessionInput> inputs, std::size_t thread_count) {
  // A batch is as much as the processor prefetches at once.
  const std::size_t task_size = std::min(inputs.size() / (tasks_per_thread * thread_count) + 1, command_batch_size);
  std::size_t task_count = 0;
  for (; !inputs.empty(); ++task_count) {
    const std::size_t end = find_transaction_end(inputs, std::min(task_size, inputs.size()) - 1);
    (task_count < tasks_.size() ? tasks_[task_count] : tasks_.emplace_back()).inputs = inputs.first(end);
    inputs = inputs.subspan(end);
  }
  return task_count;
}

ParallelApplier::Result ParallelApplier::apply_inputs(const GameLogic& logic, RulesWorld& world,
                                                      std::span<const SessionInput> inputs,
                                                      const ApplySettings& settings, std::size_t thread_count) {
  const std::size_t task_count = assign_tasks(inputs, thread_count);
  world.get_entities().prepare_concurrent_reads();
  const TimePoint speculation_start_time = settings.read_clock();
  settings.pool->run_tasks(task_count, thread_count, [&](std::size_t task_index) {
    Task& task = tasks_[task_index];
    const TimePoint start_time = settings.read_clock();
    speculate_inputs(logic, world, task.inputs, task.world);
    task.time = settings.read_clock() - start_time;
  });
  Result result{.speculation_time = settings.read_clock() - speculation_start_time};
  written_ids_.clear();
  written_ids_.reserve(inputs.size());
  for (std::size_t task_index = 0; task_index < task_count; ++task_index) {
    result.rule_time += tasks_[task_index].time;
    result.repeated_input_count += commit_task(logic, world, tasks_[task_index]);
  }
  return result;
}

std::size_t ParallelApplier::commit_task(const GameLogic& logic, RulesWorld& world, const Task& task) {
  task.world.prefetch_commits();
  std::size_t repeated_count = 0;
  for (std::size_t start = 0, end = 0, transaction_index = 0; start < task.inputs.size(); start = end) {
    end = find_transaction_end(task.inputs, start);
    if (!task.world.try_commit(transaction_index++, world, written_ids_)) {
      const std::size_t change_count = world.get_entities().get_changes().size();
      apply_inputs_serially(logic, world, task.inputs.subspan(start, end - start));
      for (const EntityChange& change : world.get_entities().get_changes().subspan(change_count)) {
        written_ids_.insert(change.id);
      }
      repeated_count += end - start;
    }
  }
  return repeated_count;
}

}  // namespace twinrender
