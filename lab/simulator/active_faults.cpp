#include "simulator/active_faults.h"

#include <algorithm>

namespace twinrender {
namespace {

bool stops_process(const Fault& fault) {
  return fault.action == FaultAction::kill || fault.action == FaultAction::restart || is_data_loss(fault.action);
}

}  // namespace

void ActiveFaults::end_fault(const Fault& fault) {
  for (auto effect = effects_.begin(); effect != effects_.end();) {
    if (effect->fault == &fault) {
      const Effect ended = std::move(*effect);
      effect = effects_.erase(effect);
      end_effect(ended);
    } else {
      ++effect;
    }
  }
}

void ActiveFaults::end_effect(const Effect& ended) {
  if (stops_process(*ended.fault) && std::ranges::any_of(effects_, [&](const Effect& effect) {
        return effect.server == ended.server && stops_process(*effect.fault);
      })) {
    return;
  }
  const auto has_action = [&](FaultAction action) {
    return std::ranges::any_of(effects_, [&](const Effect& effect) {
      return effect.server == ended.server && effect.fault->action == action;
    });
  };
  if (ended.fault->action == FaultAction::drain && has_action(FaultAction::restart)) {
    return;
  }
  const bool remains_paused = has_action(FaultAction::pause);
  if (!remains_paused || ended.fault->action != FaultAction::pause) {
    ended.end();
  }
  for (const Effect& effect : effects_) {
    if (effect.server == ended.server && effect.reapply &&
        (stops_process(*ended.fault) || effect.fault->action == ended.fault->action)) {
      effect.reapply();
    }
  }
  if (remains_paused) {
    ended.server->pause();
  }
}

}  // namespace twinrender
