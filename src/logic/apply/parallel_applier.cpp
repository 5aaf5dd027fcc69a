#include "logic/apply/parallel_applier.h"

#include <numeric>

#include "logic/apply/input_prefetch.h"

namespace twinrender {
namespace {

/// The last task leaves the other threads idle for about half of its time.
constexpr std::size_t tasks_per_thread = 16;
constexpr std::size_t sampled_task_count = 16;
/// For waking the threads, validating all transactions on them, and waiting for the last.
constexpr Duration respeculation_overhead = 300us;

/// Returns the number of inputs at the start of inputs that belong to session_id.
std::size_t count_session_inputs(std::span<const SessionInput> inputs, SessionId session_id) {
  return std::ranges::find_if(inputs, [&](const SessionInput& input) { return input.session_id != session_id; }) -
         inputs.begin();
}

/// Returns the index after the transaction that contains the input at index.
std::size_t find_transaction_end(std::span<const SessionInput> inputs, std::size_t index) {
  return index + count_session_inputs(inputs.subspan(index), inputs[index].session_id);
}

/// Calls visit with the index and the inputs of each transaction.
void visit_transactions(std::span<const SessionInput> inputs, const auto& visit) {
  for (std::size_t start = 0, end = 0, index = 0; start < inputs.size(); start = end, ++index) {
    end = find_transaction_end(inputs, start);
    visit(index, inputs.subspan(start, end - start));
  }
}

bool has_same_payload(const SessionInput& first, const SessionInput& second) {
  return std::ranges::equal(first.payload, second.payload);
}

void speculate_inputs(const GameLogic& logic, const EntityStore& entities, std::span<const SessionInput> inputs,
                      SpeculativeWorld& world) {
  for (std::size_t start = 0, end = 0; start < inputs.size(); start = end) {
    end = find_transaction_end(inputs, start);
    world.run_transaction([&] {
      for (std::size_t index = start; index < end; ++index) {
        prefetch_input_batch(logic, entities, world.get_tick(), inputs, index,
                             [](SessionId, const auto& call) { call(); });
        logic.apply_input(world, inputs[index].session_id, inputs[index].payload);
      }
    });
  }
}

}  // namespace

void ParallelApplier::assign_tasks(std::span<const SessionInput> inputs, std::size_t thread_count) {
  // A batch is as much as the processor prefetches at once.
  const std::size_t task_size = std::min(inputs.size() / (tasks_per_thread * thread_count) + 1, command_batch_size);
  for (task_count_ = 0; !inputs.empty(); ++task_count_) {
    const std::size_t end = find_transaction_end(inputs, std::min(task_size, inputs.size()) - 1);
    (task_count_ < tasks_.size() ? tasks_[task_count_] : tasks_.emplace_back()).inputs = inputs.first(end);
    inputs = inputs.subspan(end);
  }
}

void ParallelApplier::start_speculation(const GameLogic& logic, const RulesWorld& base, Tick tick,
                                        std::span<const SessionInput> inputs, const ApplySettings& settings,
                                        std::size_t thread_count, std::function<void()> handle_end) {
  start_time_ = settings.read_clock();
  pool_ = settings.pool;
  thread_count_ = std::min(thread_count + 1, pool_->get_thread_count());
  input_count_ = inputs.size();
  assign_tasks(inputs, thread_count);
  const EntityStore& entities = base.get_entities();
  entities.prepare_concurrent_reads();
  const auto run_task = [this, &logic, &entities, &backend = base.get_backend(), &settings, tick](std::size_t index) {
    Task& task = tasks_[index];
    task.start_time = settings.read_clock();
    task.world.reset(entities, backend, tick);
    task.run_indexes.clear();
    speculate_inputs(logic, entities, task.inputs, task.world);
    task.end_time = settings.read_clock();
  };
  loop_ = std::make_shared<TaskLoop>(task_count_, run_task, std::move(handle_end));
  settings.pool->start_loop(loop_, thread_count);
  written_ids_.clear();
  written_ids_.reserve(inputs.size());
  // The first step of a later tick discards the record of the changes.
  recorded_change_count_ = tick == entities.get_tick() ? entities.get_changes().size() : 0;
}

void ParallelApplier::finish_speculation() {
  if (loop_ != nullptr) {
    loop_->finish_tasks();
  }
}

void ParallelApplier::discard_speculation() {
  if (const std::shared_ptr<TaskLoop> loop = std::exchange(loop_, nullptr)) {
    loop->cancel_tasks();
    loop->finish_tasks();
  }
}

void ParallelApplier::record_changes(const RulesWorld& world) {
  const std::span<const EntityChange> changes = world.get_entities().get_changes();
  for (const EntityChange& change : changes.subspan(std::exchange(recorded_change_count_, changes.size()))) {
    written_ids_.insert(change.id);
  }
}

std::size_t ParallelApplier::estimate_invalid_count(const RulesWorld& world, std::size_t first_task_index) {
  record_changes(world);
  const std::size_t stride = (task_count_ - first_task_index) / sampled_task_count + 1;
  std::size_t invalid_count = 0;
  for (std::size_t task_index = first_task_index; task_index < task_count_; task_index += stride) {
    const Task& task = tasks_[task_index];
    const std::size_t weight = std::min(stride, task_count_ - task_index);
    visit_transactions(task.inputs, [&](std::size_t index, std::span<const SessionInput> inputs) {
      if (!task.world.are_reads_current(task.get_run_index(index), world, written_ids_)) {
        invalid_count += weight * inputs.size();
      }
    });
  }
  return invalid_count;
}

std::size_t ParallelApplier::count_useless_speculations(const RulesWorld& world) {
  const bool is_useless = 2 * estimate_invalid_count(world, 0) > input_count_;
  useless_speculation_count_ = is_useless ? useless_speculation_count_ + 1 : 0;
  return useless_speculation_count_;
}

std::size_t ParallelApplier::estimate_wake_input_count() const {
  // Preemption only lengthens a task.
  Duration input_time = Duration::max();
  for (std::size_t index = 0; index < task_count_; index += task_count_ / sampled_task_count + 1) {
    const Task& task = tasks_[index];
    input_time = std::min(input_time, (task.end_time - task.start_time) / std::ssize(task.inputs));
  }
  return input_time > Duration{} ? respeculation_overhead / input_time + 1 : 1;
}

void ParallelApplier::respeculate_tasks(const GameLogic& logic, const RulesWorld& world, std::size_t first_task_index) {
  const EntityStore& entities = world.get_entities();
  entities.prepare_concurrent_reads();
  run_tasks(pool_, task_count_ - first_task_index, thread_count_, [&](std::size_t offset) {
    Task& task = tasks_[first_task_index + offset];
    const std::size_t run_count = task.world.get_transaction_count();
    visit_transactions(task.inputs, [&](std::size_t index, std::span<const SessionInput> inputs) {
      if (task.world.are_reads_current(task.get_run_index(index), world, written_ids_)) {
        return;
      }
      if (task.run_indexes.empty()) {
        task.run_indexes.resize(run_count);
        std::iota(task.run_indexes.begin(), task.run_indexes.end(), 0);
      }
      task.run_indexes[index] = task.world.get_transaction_count();
      speculate_inputs(logic, entities, inputs, task.world);
    });
  });
  // Unlike clear(), this keeps the table's memory.
  written_ids_.erase(written_ids_.begin(), written_ids_.end());
}

ParallelApplier::Result ParallelApplier::commit_inputs(const GameLogic& logic, RulesWorld& world,
                                                       std::span<const SessionInput> inputs) {
  loop_ = nullptr;
  record_changes(world);
  Result result{.input_count = inputs.size()};
  // All costs count serial runs of inputs. The next commit may undo a respeculation, as when all inputs update one
  // counter, so the serial repeats between two of them more than double.
  const std::size_t wake_input_count = estimate_wake_input_count();
  std::size_t repeat_interval = 0;
  std::size_t next_check_repeat_count = 0;
  for (std::size_t index = 0; index < task_count_; ++index) {
    if (result.repeated_input_count >= next_check_repeat_count) {
      const std::size_t invalid_count = estimate_invalid_count(world, index);
      const std::size_t cost = wake_input_count + invalid_count / thread_count_;
      next_check_repeat_count = result.repeated_input_count + wake_input_count;
      if (invalid_count > cost + wake_input_count) {
        respeculate_tasks(logic, world, index);
        repeat_interval = 2 * repeat_interval + cost / 2;
        next_check_repeat_count += repeat_interval;
      }
    }
    // Each step loads what the next one reads, from the caches of other cores and then from memory.
    if (index + 3 < task_count_) {
      prefetch_object(tasks_[index + 3]);
    }
    if (index + 2 < task_count_) {
      tasks_[index + 2].world.prefetch_logs();
    }
    if (index + 1 < task_count_) {
      tasks_[index + 1].world.prefetch_written_records();
    }
    const Task& task = tasks_[index];
    result.rule_time += task.end_time - task.start_time;
    result.speculation_time = std::max(result.speculation_time, task.end_time - start_time_);
    result.repeated_input_count += commit_task(logic, world, task, inputs);
  }
  result.input_count -= inputs.size();
  return result;
}

std::size_t ParallelApplier::commit_task(const GameLogic& logic, RulesWorld& world, const Task& task,
                                         std::span<const SessionInput>& inputs) {
  std::size_t repeated_count = 0;
  visit_transactions(task.inputs, [&](std::size_t index, std::span<const SessionInput> speculated) {
    const std::span actual = inputs.first(count_session_inputs(inputs, speculated.front().session_id));
    inputs = inputs.subspan(actual.size());
    if (std::ranges::equal(actual, speculated, has_same_payload) &&
        task.world.try_commit(task.get_run_index(index), world, written_ids_)) {
      recorded_change_count_ = world.get_entities().get_changes().size();
    } else {
      apply_inputs_serially(logic, world, actual);
      record_changes(world);
      repeated_count += actual.size();
    }
  });
  return repeated_count;
}

}  // namespace twinrender
