#pragma once

#include "protocol/wire.h"

namespace twinrender {

/// Identifies the history of a world. It changes when a cluster is created and when a backup is restored. A cold copy
/// holds its earlier value, and only the clock epoch of the next start distinguishes it.
struct HistoryId {
  std::uint64_t cluster_id = 0;
  Tick restore_tick = 0;  ///< Of the last restore, or 0.
  /// The origin of that restore's backup.
  std::uint64_t backup_cluster_id = 0;
  Tick backup_tick = 0;

  /// Returns whether the restored backup contains what the cluster origin_id committed at tick.
  [[nodiscard]] bool is_in_backup(std::uint64_t origin_id, Tick tick) const {
    return origin_id == backup_cluster_id && tick <= backup_tick;
  }

  bool operator==(const HistoryId&) const = default;
  static void visit_fields(auto& self, auto& visit) {
    visit(self.cluster_id, Compact(self.restore_tick), self.backup_cluster_id, Compact(self.backup_tick));
  }
};

}  // namespace twinrender
