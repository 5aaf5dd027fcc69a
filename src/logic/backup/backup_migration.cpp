#include "logic/backup/backup_migration.h"

#include "logic/state/logic_state.h"

namespace twinrender {

Backup migrate_backup(Backup backup, const Game& game, RulesVersion rules_version, Tick tick) {
  LogicState state(game.get_profile(), game.get_logic());
  try {
    state.restore_snapshot(backup.snapshot);
  } catch (const InvariantError& error) {
    throw InputError(fmt::format("the backup is unreadable: {}", error.what()));
  }
  if (backup.game_name == game.get_profile().name && backup.rules_version < rules_version &&
      state.has_rules(backup.rules_version)) {
    if (!state.try_migrate_rules(rules_version, std::max(tick, state.get_tick() + 1))) {
      throw InputError(fmt::format("the backup cannot be converted from rules_version={} to {}: {}",
                                   backup.rules_version, rules_version, state.get_rule_failures().last_description));
    }
    backup.rules_version = rules_version;
  }
  backup.snapshot = state.save_snapshot();
  return backup;
}

}  // namespace twinrender
