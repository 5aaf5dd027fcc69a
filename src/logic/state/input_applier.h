#pragma once

#include "logic/state/rules_world.h"

namespace twinrender {

/// An input that its session has accepted.
struct SessionInput {
  SessionId session_id = 0;
  ByteView payload;
};

/// Calls GameLogic::apply_input() for a sequence of inputs.
class InputApplier {
 public:
  /// payload must be valid until apply_inputs() returns.
  void add_input(SessionId session_id, ByteView payload) { inputs_.push_back({session_id, payload}); }
  /// Applies the inputs that were added since the last call, in their order.
  void apply_inputs(const GameLogic& logic, RulesWorld world);

 private:
  std::vector<SessionInput> inputs_;
};

}  // namespace twinrender
