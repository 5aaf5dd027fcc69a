#include "logic/state/input_applier.h"

namespace twinrender {
namespace {

void prefetch_entities(const GameLogic& logic, RulesWorld& world, std::span<const SessionInput> inputs) {
  const EntityStore& entities = world.get_entities();
  entities.prefetch_entities(std::views::transform(inputs, &SessionInput::session_id));
  absl::InlinedVector<EntityId, command_batch_size> target_ids;
  for (const SessionInput& input : inputs) {
    world.try_call("predict_input_target", input.session_id, [&] {
      target_ids.push_back(
          logic.predict_input_target(*entities.find_entity(input.session_id), world.get_tick(), input.payload));
    });
  }
  entities.prefetch_entities(target_ids);
}

}  // namespace

void InputApplier::apply_inputs(const GameLogic& logic, RulesWorld world) {
  for (std::size_t index = 0; index < inputs_.size(); ++index) {
    if (index % command_batch_size == 0) {
      prefetch_entities(logic, world,
                        std::span(inputs_).subspan(index, std::min(command_batch_size, inputs_.size() - index)));
    }
    const SessionInput& input = inputs_[index];
    world.try_call("apply_input", input.session_id, [&] { logic.apply_input(world, input.session_id, input.payload); });
  }
  inputs_.clear();
}

}  // namespace twinrender
