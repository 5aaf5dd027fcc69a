#include "logic/state/rules_chain.h"

#include "protocol/errors.h"

namespace twinrender {

RulesChain::RulesChain(const GameLogic& newest) {
  for (const GameLogic* rules = &newest; rules != nullptr; rules = rules->get_previous_rules()) {
    const RulesVersion version = rules->get_rules_version();
    if (version == 0 || (!rules_.empty() && version >= rules_.front()->get_rules_version())) {
      throw InputError(fmt::format(
          "rules_version={} must be at least 1, and below that of the rules whose get_previous_rules() returns it",
          version));
    }
    rules_.insert(rules_.begin(), rules);
  }
}

const GameLogic* RulesChain::find_rules(RulesVersion version) const {
  const auto rules = std::ranges::find(rules_, version, &GameLogic::get_rules_version);
  return rules == rules_.end() ? nullptr : *rules;
}

void RulesChain::migrate_state(RulesWorld& world, RulesVersion source_version, RulesVersion target_version) const {
  for (const GameLogic* rules : rules_) {
    if (rules->get_rules_version() > source_version && rules->get_rules_version() <= target_version) {
      rules->migrate_state(world, world.get_entities().list_entity_ids());
    }
  }
}

}  // namespace twinrender
