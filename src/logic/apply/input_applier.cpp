#include "logic/apply/input_applier.h"

#include "logic/apply/input_prefetch.h"
#include "logic/apply/parallel_applier.h"
#include "logic/tick_entry.h"

namespace twinrender {
namespace {

/// While timers invalidate most of each early speculation, the interval until the next one doubles, up to 64 entries.
constexpr std::size_t late_entry_exponent_max = 6;

}  // namespace

void apply_inputs_serially(const GameLogic& logic, RulesWorld& world, std::span<const SessionInput> inputs) {
  for (std::size_t index = 0; index < inputs.size(); ++index) {
    prefetch_input_batch(
        logic, world.get_entities(), world.get_tick(), inputs, index,
        [&](SessionId session_id, const auto& call) { world.try_call("predict_input_target", session_id, call); });
    const SessionInput& input = inputs[index];
    world.try_call("apply_input", input.session_id, [&] { logic.apply_input(world, input.session_id, input.payload); });
  }
}

InputApplier::InputApplier() : parallel_applier_(std::make_unique<ParallelApplier>()) {}
InputApplier::InputApplier(InputApplier&& other) noexcept = default;
InputApplier::~InputApplier() = default;

std::size_t InputApplier::select_thread_count(const GameLogic& logic, std::size_t input_count) const {
  if (settings_.pool == nullptr || !logic.is_thread_safe() || input_count == 0) {
    return 1;
  }
  const std::size_t count_max = settings_.pool->get_thread_count();
  return settings_.is_parallel_forced ? count_max : selector_.select_thread_count(input_count, count_max);
}

bool InputApplier::can_speculate_early(const GameLogic& logic) const {
  return remaining_late_entry_count_ == 0 && select_thread_count(logic, entry_input_size_max) > 1;
}

void InputApplier::speculate_early(const GameLogic& logic, const RulesWorld& base, Tick tick,
                                   std::vector<SessionInput> inputs, Bytes storage) {
  discard_speculation();
  if (const std::size_t thread_count = select_thread_count(logic, inputs.size()); thread_count > 1) {
    early_ = {&logic, tick, std::move(inputs), std::move(storage), thread_count};
    parallel_applier_->start_speculation(logic, base, tick, early_.inputs, settings_, thread_count,
                                         settings_.handle_speculation_end);
  }
}

bool InputApplier::is_speculating() const {
  return parallel_applier_->is_speculating();
}

void InputApplier::discard_speculation() {
  parallel_applier_->discard_speculation();
}

void InputApplier::begin_entry(const GameLogic* logic, Tick tick) {
  logic == early_.logic&& tick == early_.tick ? parallel_applier_->finish_speculation() : discard_speculation();
  remaining_late_entry_count_ -= std::min<std::size_t>(remaining_late_entry_count_, 1);
  was_entry_early_ = false;
}

void InputApplier::apply_inputs(const GameLogic& logic, RulesWorld world) {
  const std::size_t early_count = parallel_applier_->has_speculation() ? commit_early_speculation(logic, world) : 0;
  if (early_count < inputs_.size()) {
    run_inputs(logic, world, std::span(inputs_).subspan(early_count));
  }
  inputs_.clear();
}

std::size_t InputApplier::commit_early_speculation(const GameLogic& logic, RulesWorld& world) {
  const std::size_t useless_count =
      settings_.is_parallel_forced ? 0 : parallel_applier_->count_useless_speculations(world);
  if (useless_count > 0) {
    remaining_late_entry_count_ = (std::size_t{1} << std::min(useless_count - 1, late_entry_exponent_max)) - 1;
    discard_speculation();
    return 0;
  }
  was_entry_early_ = true;
  return commit_speculation(logic, world, inputs_, true);
}

void InputApplier::run_inputs(const GameLogic& logic, RulesWorld& world, std::span<const SessionInput> inputs) {
  if (const std::size_t thread_count = select_thread_count(logic, inputs.size()); thread_count > 1) {
    parallel_applier_->start_speculation(logic, world, world.get_tick(), inputs, settings_, thread_count - 1);
    parallel_applier_->finish_speculation();
    commit_speculation(logic, world, inputs, false);
    return;
  }
  const TimePoint start_time = settings_.read_clock();
  apply_inputs_serially(logic, world, inputs);
  const Duration elapsed_time = settings_.read_clock() - start_time;
  selector_.record_serial_run(inputs.size(), elapsed_time);
  statistics_.total_time += elapsed_time;
}

std::size_t InputApplier::commit_speculation(const GameLogic& logic, RulesWorld& world,
                                             std::span<const SessionInput> inputs, bool is_early) {
  const TimePoint start_time = settings_.read_clock();
  const ParallelApplier::Result result = parallel_applier_->commit_inputs(logic, world, inputs);
  const Duration commit_time = settings_.read_clock() - start_time;
  const Duration elapsed_time = result.speculation_time + commit_time;
  if (is_early) {
    // Smaller entries would not shorten the wait for a thread that wakes late or loses its core, and that wait does not
    // block the event loop. So only the work counts.
    selector_.record_parallel_run(early_.inputs.size(),
                                  result.rule_time / static_cast<std::int64_t>(early_.thread_count) + commit_time,
                                  result.rule_time);
  } else {
    selector_.record_parallel_run(inputs.size(), elapsed_time, result.rule_time);
  }
  statistics_.speculated_input_count += result.input_count;
  statistics_.repeated_input_count += result.repeated_input_count;
  statistics_.total_time += elapsed_time;
  statistics_.speculation_time += result.speculation_time;
  if (is_early) {
    statistics_.early_input_count += result.input_count;
    statistics_.early_time += result.speculation_time;
  }
  return result.input_count;
}

}  // namespace twinrender
