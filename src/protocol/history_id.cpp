#include "protocol/history_id.h"

#include <algorithm>
#include <utility>

namespace twinrender {
namespace {

/// Bounds a snapshot's list to about 16 KiB.
constexpr std::size_t stored_restore_count_max = 1024;

/// Returns them newest first.
std::vector<RestoreRecord> list_restores(const HistoryId& history) {
  std::vector<RestoreRecord> restores;
  if (history.restore_tick != 0) {
    restores.push_back({history.restore_tick, history.backup_cluster_id, history.backup_tick});
    restores.insert(restores.end(), history.earlier_restores.begin(), history.earlier_restores.end());
  }
  return restores;
}

/// The ticks that one cluster has added to the world between two restores.
struct TickRange {
  std::uint64_t cluster_id = 0;
  Tick first_tick = 0;
  Tick last_tick = 0;

  [[nodiscard]] bool contains(Tick tick) const { return tick >= first_tick && tick <= last_tick; }
};

/// Returns the range that ends with the backup of each of list_restores().
std::vector<TickRange> list_ranges(const HistoryId& history) {
  std::vector<TickRange> ranges;
  std::uint64_t source_id = history.cluster_id;
  for (const RestoreRecord& restore : list_restores(history)) {
    if (!ranges.empty()) {
      ranges.back().first_tick = restore.restore_tick;
    }
    source_id = restore.backup_cluster_id != 0 ? restore.backup_cluster_id : source_id;
    ranges.push_back({source_id, 0, restore.backup_tick});
  }
  return ranges;
}

void truncate_restores(std::vector<RestoreRecord>& restores, std::size_t count) {
  if (restores.size() > count) {
    restores.resize(count);
    if (count > 0) {
      restores.back() = {restores.back().restore_tick};
    }
  }
}

}  // namespace

bool HistoryId::is_in_backup(std::uint64_t origin_id, Tick tick) const {
  return std::ranges::any_of(list_ranges(*this), [&](const TickRange& range) {
    return range.cluster_id == origin_id && range.contains(tick);
  });
}

void HistoryId::add_restore(const RestoreRecord& restore, const HistoryId& backup_history,
                            FormatVersion format_version) {
  *this = {cluster_id, restore.restore_tick, restore.backup_cluster_id, restore.backup_tick,
           list_restores(backup_history)};
  omit_restores(format_version >= 9 ? stored_restore_count_max : reply_restore_count_max);
}

void HistoryId::omit_restores(std::size_t count_max, std::optional<Tick> kept_tick) {
  std::vector<RestoreRecord> kept_restores;
  if (kept_tick && earlier_restores.size() > count_max) {
    const std::vector<TickRange> ranges = list_ranges(*this);
    const auto range = std::ranges::find_if(ranges, [&](const TickRange& other) { return other.contains(*kept_tick); });
    if (range != ranges.end() && std::cmp_greater_equal(range - ranges.begin(), count_max)) {
      const RestoreRecord restore = list_restores(*this)[range - ranges.begin()];
      kept_restores = {{restore.restore_tick, range->cluster_id, range->last_tick}, {range->first_tick}};
    }
  }
  // The newest restores need a bound too.
  kept_restores.resize(kept_restores.size() < count_max ? kept_restores.size() : 0);
  truncate_restores(earlier_restores, count_max - kept_restores.size());
  earlier_restores.insert(earlier_restores.end(), kept_restores.begin(), kept_restores.end());
}

}  // namespace twinrender
