#pragma once

#include "logic/apply/input_applier.h"

namespace twinrender {

/// If index starts a batch of inputs, starts loading the entities that the batch will probably read.
/// try_call(SessionId, call) runs call, which may throw.
void prefetch_input_batch(const GameLogic& logic, const EntityStore& entities, Tick tick,
                          std::span<const SessionInput> inputs, std::size_t index, const auto& try_call) {
  if (index % command_batch_size != 0) {
    return;
  }
  const std::span batch = inputs.subspan(index, std::min(command_batch_size, inputs.size() - index));
  entities.prefetch_entities(std::views::transform(batch, &SessionInput::session_id));
  absl::InlinedVector<EntityId, command_batch_size> target_ids;
  for (const SessionInput& input : batch) {
    try_call(input.session_id, [&] {
      target_ids.push_back(logic.predict_input_target(*entities.find_entity(input.session_id), tick, input.payload));
    });
  }
  entities.prefetch_entities(target_ids);
}

}  // namespace twinrender
