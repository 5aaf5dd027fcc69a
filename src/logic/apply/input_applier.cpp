#include "logic/apply/input_applier.h"

#include "logic/apply/input_prefetch.h"
#include "logic/apply/parallel_applier.h"
#include "logic/apply/task_pool.h"

namespace twinrender {

void apply_inputs_serially(const GameLogic& logic, RulesWorld& world, std::span<const SessionInput> inputs) {
  for (std::size_t index = 0; index < inputs.size(); ++index) {
    prefetch_input_batch(logic, world.get_entities(), inputs, index, [&](SessionId session_id, const auto& call) {
      world.try_call("predict_input_target", session_id, call);
    });
    const SessionInput& input = inputs[index];
    world.try_call("apply_input", input.session_id, [&] { logic.apply_input(world, input.session_id, input.payload); });
  }
}

InputApplier::InputApplier() : parallel_applier_(std::make_unique<ParallelApplier>()) {}
InputApplier::InputApplier(InputApplier&& other) noexcept = default;
InputApplier::~InputApplier() = default;

std::size_t InputApplier::select_thread_count(const GameLogic& logic) const {
  if (settings_.pool == nullptr || !logic.is_thread_safe()) {
    return 1;
  }
  const std::size_t count_max = settings_.pool->get_thread_count();
  return settings_.is_parallel_forced ? count_max : selector_.select_thread_count(inputs_.size(), count_max);
}

void InputApplier::apply_inputs(const GameLogic& logic, RulesWorld world) {
  if (inputs_.empty()) {
    return;
  }
  const TimePoint start_time = settings_.read_clock();
  if (const std::size_t thread_count = select_thread_count(logic); thread_count > 1) {
    const ParallelApplier::Result result =
        parallel_applier_->apply_inputs(logic, world, inputs_, settings_, thread_count);
    selector_.record_parallel_run(inputs_.size(), settings_.read_clock() - start_time, result.rule_time);
    statistics_.speculation_time += result.speculation_time;
    statistics_.speculated_input_count += inputs_.size();
    statistics_.repeated_input_count += result.repeated_input_count;
  } else {
    apply_inputs_serially(logic, world, inputs_);
    selector_.record_serial_run(inputs_.size(), settings_.read_clock() - start_time);
  }
  statistics_.total_time += settings_.read_clock() - start_time;
  inputs_.clear();
}

}  // namespace twinrender
