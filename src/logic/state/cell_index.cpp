#include "logic/state/cell_index.h"

#include "protocol/prefetch.h"
#include "world/sorted_ids.h"

namespace twinrender {
namespace {

constexpr std::size_t change_batch_size = 16;
constexpr std::size_t prefetched_id_count_max = 32;

}  // namespace

std::span<const EntityId> CellIndex::get_entity_ids(CellKey key) {
  apply_changes();
  const auto cell = cells_.find(key);
  return cell != cells_.end() ? std::span(cell->second) : std::span<const EntityId>{};
}

void CellIndex::queue_change(const Change& change) {
  if (changes_.size() == change_batch_size) {
    apply_changes();
  }
  cells_.prefetch(change.key);
  changes_.push_back(change);
}

void CellIndex::apply_changes() {
  for (const Change& change : changes_) {
    if (const auto cell = cells_.find(change.key); cell != cells_.end()) {
      prefetch_span(std::span(cell->second).first(std::min(cell->second.size(), prefetched_id_count_max)));
    }
  }
  for (const auto& [key, id, is_addition] : changes_) {
    std::vector<EntityId>& ids = cells_[key];
    const auto position = ids.begin() + search_id(ids, id).index;
    if (is_addition) {
      ids.insert(position, id);
    } else if (ids.size() > 1) {
      ids.erase(position);
    } else {
      cells_.erase(key);
    }
  }
  changes_.clear();
}

}  // namespace twinrender
