#pragma once

#include <functional>

#include "logic/backup/backup_file.h"
#include "logic/tick_entry.h"
#include "twinrender/game.h"

namespace twinrender {

/// Runs its argument on the one thread that calls the game's rules, and waits for it.
using RulesExecutor = std::function<void(const std::function<void()>&)>;

/// Returns backup in this version's format and, if game contains its older rules, converted to rules_version as at
/// tick. A node that replays the restore then needs neither. format_version is that of the cluster's log. Throws
/// InputError if that fails.
[[nodiscard]] Backup migrate_backup(
    Backup backup, const Game& game, RulesVersion rules_version, Tick tick,
    FormatVersion format_version = tick_entry_version,
    const RulesExecutor& call_rules = [](const std::function<void()>& call) { call(); });

}  // namespace twinrender
