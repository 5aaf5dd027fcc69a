#include "logic/backup/backup_migration.h"

#include "logic/backup/restore_loader.h"

namespace twinrender {

Backup migrate_backup(Backup backup, const Game& game, RulesVersion rules_version, Tick tick,
                      FormatVersion format_version, const RulesExecutor& call_rules) {
  std::unique_ptr<LogicState> owned_state;
  call_rules([&] { owned_state = std::make_unique<LogicState>(game.get_profile(), game.get_logic()); });
  LogicState& state = *owned_state;
  try {
    SnapshotLoader loader(state);
    backup.snapshot.visit_pieces([&](ByteView piece) { loader.load_bytes(piece); });
    loader.finish_loading();
  } catch (const InvariantError& error) {
    throw InputError(fmt::format("the backup is unreadable: {}", error.what()));
  }
  if (backup.game_name == game.get_profile().name && backup.rules_version < rules_version &&
      state.has_rules(backup.rules_version)) {
    bool is_migrated = false;
    call_rules([&] {
      is_migrated = state.try_migrate_rules(rules_version, std::max(tick, state.get_tick() + 1), format_version);
    });
    if (!is_migrated) {
      throw InputError(fmt::format("the backup cannot be converted from rules_version={} to {}: {}",
                                   backup.rules_version, rules_version, state.get_rule_failures().last_description));
    }
    backup.rules_version = rules_version;
  }
  // No entry changes the state meanwhile, so the records are in order, and a node loads each as it arrives.
  backup.snapshot = {};
  Bytes part;
  for (bool is_complete = false; !is_complete; part.clear()) {
    is_complete = state.append_snapshot_part(part, true);
    backup.snapshot.append_bytes(part);
  }
  return backup;
}

}  // namespace twinrender
