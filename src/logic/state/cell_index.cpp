#include "logic/state/cell_index.h"

#include "protocol/prefetch.h"
#include "world/sorted_ids.h"

namespace twinrender {
namespace {

constexpr std::size_t change_batch_size = 16;
constexpr std::size_t prefetched_id_count_max = 32;
/// A change of a larger cell waits for a merge, since many insertions or removals would take quadratic time.
constexpr std::size_t direct_change_id_count_max = 1024;

}  // namespace

std::span<const EntityId> CellIndex::get_entity_ids(CellKey key) {
  if (!changes_.empty()) {
    apply_changes();
  }
  if (!toggled_ids_.empty()) {
    merge_toggled_ids(key);
  }
  const CellRecord* cell = cells_.find(key);
  return cell != nullptr ? std::span(cell->entity_ids) : std::span<const EntityId>{};
}

void CellIndex::flush_changes() {
  apply_changes();
  while (!toggled_ids_.empty()) {
    merge_toggled_ids(toggled_ids_.begin()->first);
  }
}

void CellIndex::queue_change(const Change& change) {
  if (changes_.size() == change_batch_size) {
    apply_changes();
  }
  cells_.prefetch_slot(change.key);
  changes_.push_back(change);
}

void CellIndex::apply_changes() {
  cells_.prefetch_records(std::views::transform(changes_, &Change::key));
  for (const Change& change : changes_) {
    if (const CellRecord* cell = cells_.find(change.key)) {
      prefetch_span(std::span(cell->entity_ids).first(std::min(cell->entity_ids.size(), prefetched_id_count_max)));
    }
  }
  for (const auto& [key, id, is_addition] : changes_) {
    CellRecord* cell = cells_.find(key);
    std::vector<EntityId>& ids = (cell != nullptr ? *cell : cells_.insert({key})).entity_ids;
    if (ids.size() > direct_change_id_count_max) {
      std::vector<EntityId>& toggled_ids = toggled_ids_[key];
      toggled_ids.push_back(id);
      if (toggled_ids.size() >= ids.size()) {
        merge_toggled_ids(key);
      }
      continue;
    }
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

void CellIndex::merge_toggled_ids(CellKey key) {
  auto node = toggled_ids_.extract(key);
  if (node.empty()) {
    return;
  }
  std::ranges::sort(node.mapped());
  // An id enters and leaves in turn, so two changes cancel.
  std::vector<EntityId> changed_ids;
  for (const EntityId id : node.mapped()) {
    !changed_ids.empty() && changed_ids.back() == id ? changed_ids.pop_back() : changed_ids.push_back(id);
  }
  std::vector<EntityId>& stored_ids = cells_.find(key)->entity_ids;
  std::vector<EntityId> ids;
  ids.reserve(stored_ids.size() + changed_ids.size());
  std::ranges::set_symmetric_difference(stored_ids, changed_ids, std::back_inserter(ids));
  if (ids.empty()) {
    cells_.erase(key);
  } else {
    stored_ids = std::move(ids);
  }
}

}  // namespace twinrender
