#pragma once

#include <map>

#include "logic/state/rules_world.h"
#include "logic/tick_entry.h"

namespace twinrender {

/// The versions of the game's rules that this build contains. Only the constructor and migrate_state() call them.
class RulesChain {
 public:
  /// Throws InputError unless the versions of newest and its predecessors decrease and are at least 1.
  explicit RulesChain(const GameLogic& newest);

  [[nodiscard]] RulesVersion get_version_min() const { return rules_.begin()->first; }
  [[nodiscard]] RulesVersion get_version_max() const { return rules_.rbegin()->first; }
  [[nodiscard]] const GameLogic* find_rules(RulesVersion version) const;
  /// Runs the migration of each version above source_version, up to target_version.
  void migrate_state(std::derived_from<World> auto& world, RulesVersion source_version,
                     RulesVersion target_version) const {
    for (const auto& [version, rules] : rules_) {
      if (version > source_version && version <= target_version) {
        rules->migrate_state(world, world.list_entity_ids());
      }
    }
  }

 private:
  std::map<RulesVersion, const GameLogic*> rules_;
};

}  // namespace twinrender
