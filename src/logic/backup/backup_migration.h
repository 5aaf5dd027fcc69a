#pragma once

#include "logic/backup/backup_file.h"
#include "twinrender/game.h"

namespace twinrender {

/// Returns backup in this version's format and, if game contains its older rules, converted to rules_version as at
/// tick. A node that replays the restore then needs neither. Throws InputError if that fails.
[[nodiscard]] Backup migrate_backup(Backup backup, const Game& game, RulesVersion rules_version, Tick tick);

}  // namespace twinrender
