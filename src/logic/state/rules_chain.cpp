#include "logic/state/rules_chain.h"

#include "protocol/errors.h"

namespace twinrender {

RulesChain::RulesChain(const GameLogic& newest) {
  for (const GameLogic* rules = &newest; rules != nullptr; rules = rules->get_previous_rules()) {
    const RulesVersion version = rules->get_rules_version();
    if (version == 0 || (!rules_.empty() && version >= get_version_min())) {
      throw InputError(fmt::format(
          "rules_version={} must be at least 1, and below that of the rules whose get_previous_rules() returns it",
          version));
    }
    rules_.emplace(version, rules);
  }
}

const GameLogic* RulesChain::find_rules(RulesVersion version) const {
  const auto rules = rules_.find(version);
  return rules == rules_.end() ? nullptr : rules->second;
}

}  // namespace twinrender
