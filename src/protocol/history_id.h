#pragma once

#include <optional>
#include <vector>

#include "protocol/wire.h"

namespace twinrender {

/// The world continued at restore_tick from the state that backup_cluster_id had at backup_tick.
struct RestoreRecord {
  Tick restore_tick = 0;
  std::uint64_t backup_cluster_id = 0;  ///< 0 for a cold copy, which is of the cluster that continued from it.
  Tick backup_tick = 0;

  static void visit_fields(auto& self, auto& visit) {
    visit(Compact(self.restore_tick), self.backup_cluster_id, Compact(self.backup_tick));
  }
  static constexpr std::size_t fixed_field_count = 3;
};

/// About as many earlier restores as fit into the reply to a probe. A log before format 9 keeps no more.
inline constexpr std::size_t reply_restore_count_max = 6;

/// Identifies the history of a world. It changes when a cluster is created, when a backup is restored, by `recover`,
/// and when a running edge reveals a cold copy that started without that command.
struct HistoryId {
  std::uint64_t cluster_id = 0;
  /// The RestoreRecord of the last restore, or zeros.
  Tick restore_tick = 0;
  std::uint64_t backup_cluster_id = 0;
  Tick backup_tick = 0;
  /// The restores from which that backup descends, newest first. See omit_restores().
  std::vector<RestoreRecord> earlier_restores;

  /// Returns whether the restored backup contains what the cluster origin_id committed at tick.
  [[nodiscard]] bool is_in_backup(std::uint64_t origin_id, Tick tick) const;
  /// Makes restore the last one. backup_history is that of the state from which it continues, and format_version that
  /// of the log.
  void add_restore(const RestoreRecord& restore, const HistoryId& backup_history, FormatVersion format_version);

  /// Keeps at most count_max earlier restores: the newest, and the one whose backup has added kept_tick to the world.
  /// The newest of each omitted range remains as the bound of its successor, with a backup that contains no tick.
  void omit_restores(std::size_t count_max, std::optional<Tick> kept_tick = std::nullopt);

  /// The last restore determines the earlier ones.
  bool operator==(const HistoryId& other) const {
    return cluster_id == other.cluster_id && restore_tick == other.restore_tick &&
           backup_cluster_id == other.backup_cluster_id && backup_tick == other.backup_tick;
  }
  static void visit_fields(auto& self, auto& visit) {
    visit(self.cluster_id, Compact(self.restore_tick), self.backup_cluster_id, Compact(self.backup_tick),
          self.earlier_restores);
  }
};

}  // namespace twinrender
