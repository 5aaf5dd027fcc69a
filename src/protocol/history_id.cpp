#include "protocol/history_id.h"

namespace twinrender {
namespace {

/// About as many as fit into the reply to a probe.
constexpr std::size_t earlier_restore_count_max = 6;

/// Returns them newest first.
std::vector<RestoreRecord> list_restores(const HistoryId& history) {
  std::vector<RestoreRecord> restores;
  if (history.restore_tick != 0) {
    restores.push_back({history.restore_tick, history.backup_cluster_id, history.backup_tick});
    restores.insert(restores.end(), history.earlier_restores.begin(), history.earlier_restores.end());
  }
  return restores;
}

}  // namespace

bool HistoryId::is_in_backup(std::uint64_t origin_id, Tick tick) const {
  const std::vector<RestoreRecord> restores = list_restores(*this);
  std::uint64_t source_id = cluster_id;
  for (std::size_t index = 0; index < restores.size(); ++index) {
    const RestoreRecord& restore = restores[index];
    source_id = restore.backup_cluster_id != 0 ? restore.backup_cluster_id : source_id;
    const Tick first_tick = index + 1 < restores.size() ? restores[index + 1].restore_tick : Tick{};
    if (origin_id == source_id && tick >= first_tick && tick <= restore.backup_tick) {
      return true;
    }
  }
  return false;
}

void HistoryId::add_restore(const RestoreRecord& restore, const HistoryId& backup_history) {
  *this = {cluster_id, restore.restore_tick, restore.backup_cluster_id, restore.backup_tick,
           list_restores(backup_history)};
  while (earlier_restores.size() > earlier_restore_count_max) {
    omit_oldest_restore();
  }
}

void HistoryId::omit_oldest_restore() {
  earlier_restores.pop_back();
  if (!earlier_restores.empty()) {
    earlier_restores.back() = {earlier_restores.back().restore_tick};
  }
}

}  // namespace twinrender
