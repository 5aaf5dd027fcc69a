#include "logic/state/cell_index.h"

namespace twinrender {
namespace {

constexpr std::size_t change_batch_size = 16;

/// Sorts ids, whose first sorted_count ascend, and removes the pairs of equal ones.
void cancel_pairs(std::vector<EntityId>& ids, std::size_t sorted_count) {
  const auto middle = ids.begin() + static_cast<std::ptrdiff_t>(sorted_count);
  // Most games create their entities in ascending id order.
  const auto ascent_end = std::is_sorted_until(middle, ids.end());
  std::sort(ascent_end, ids.end());
  std::inplace_merge(middle, ascent_end, ids.end());
  std::ranges::inplace_merge(ids, middle);
  std::size_t count = 0;
  for (const EntityId id : ids) {
    if (count > 0 && ids[count - 1] == id) {
      --count;
    } else {
      ids[count++] = id;
    }
  }
  ids.resize(count);
}

/// Returns about 1.5 to 2.5 times entity_count. The factor differs between cells, so that those of an even world do not
/// all compact at the same tick.
std::size_t compute_toggle_count_max(CellKey key, std::size_t entity_count) {
  constexpr std::size_t factor_scale = 64;
  constexpr std::size_t toggle_count_min = 8;
  return toggle_count_min + entity_count * (3 * factor_scale / 2 + extend_hash(0, key) % factor_scale) / factor_scale;
}

}  // namespace

std::size_t CellIndex::count_entities(CellKey key) const {
  const CellRecord* cell = cells_.find(key);
  std::size_t count = cell != nullptr ? cell->entity_count : 0;
  for (const Change& change : changes_) {
    if (change.key == key) {
      count += change.is_addition ? 1 : -1;
    }
  }
  return count;
}

std::vector<EntityId> CellIndex::list_entity_ids(CellKey key) const {
  const CellRecord* cell = cells_.find(key);
  std::vector<EntityId> ids = cell != nullptr ? cell->toggled_ids : std::vector<EntityId>{};
  for (const Change& change : changes_) {
    if (change.key == key) {
      ids.push_back(change.id);
    }
  }
  cancel_pairs(ids, cell != nullptr ? cell->sorted_count : 0);
  return ids;
}

void CellIndex::visit_distant_cells(const Grid& grid, WorldPosition center, std::uint64_t distance_max,
                                    std::vector<CellKey> added_keys, OccupancyTree::CellVisitor visit) const {
  std::ranges::transform(changes_, std::back_inserter(added_keys), &Change::key);
  std::erase_if(added_keys, [this](CellKey key) { return occupancy_.has_cell(key); });
  std::ranges::sort(added_keys);
  added_keys.erase(std::unique(added_keys.begin(), added_keys.end()), added_keys.end());
  occupancy_.visit_distant_cells(grid, center, distance_max, added_keys, visit);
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
  for (const auto& [key, id, is_addition] : changes_) {
    CellRecord* existing_cell = cells_.find(key);
    CellRecord& cell = existing_cell != nullptr ? *existing_cell : cells_.insert({key});
    if (existing_cell == nullptr) {
      occupancy_.insert_cell(key);
    }
    cell.entity_count += is_addition ? 1 : -1;
    if (cell.entity_count == 0) {
      cells_.erase(key);
      occupancy_.erase_cell(key);
      continue;
    }
    cell.toggled_ids.push_back(id);
    if (cell.toggled_ids.size() > compute_toggle_count_max(key, cell.entity_count)) {
      cancel_pairs(cell.toggled_ids, cell.sorted_count);
      cell.sorted_count = cell.entity_count;
    }
  }
  changes_.clear();
}

}  // namespace twinrender
