#include "logic/state/nearest_index.h"

#include <atomic>
#include <cmath>
#include <numbers>

#include "logic/apply/task_pool.h"
#include "logic/state/entity_store.h"
#include "logic/state/nearest_selection.h"
#include "world/state_hash.h"

namespace twinrender {
namespace {

/// Shifting each entity of a cell this many times costs about as much as loading the cell again.
constexpr std::size_t shift_factor_max = 64;
constexpr std::ptrdiff_t search_radius = 24;
/// Their edits take about 100 us.
constexpr std::size_t moves_per_thread_min = 500;

constexpr auto get_sort_key = [](const NearbyEntity& entity) {
  return std::tuple(entity.position.east_cm, entity.position.north_cm, entity.id);
};

/// Returns the index of the first entity of a sorted cell for which is_before is false. It starts where position would
/// be among evenly spread entities, which takes about two cache misses instead of one per step of a binary search.
std::ptrdiff_t search_cell(const Grid& grid, CellKey key, std::span<const NearbyEntity> entities,
                           WorldPosition position, const auto& is_before) {
  const std::ptrdiff_t size = std::ssize(entities);
  const std::int64_t offset = std::clamp<std::int64_t>(grid.get_offset(key, position).first, 0, grid.get_cell_size());
  const auto guess = static_cast<std::ptrdiff_t>(size * offset / grid.get_cell_size());
  std::ptrdiff_t first = std::max<std::ptrdiff_t>(guess - search_radius, 0);
  std::ptrdiff_t last = std::min(guess + search_radius, size);
  prefetch_span(entities.subspan(first, last - first));
  for (std::ptrdiff_t step = search_radius; first > 0 && !is_before(entities[first]); step *= 2) {
    last = std::exchange(first, std::max<std::ptrdiff_t>(first - step, 0));
  }
  for (std::ptrdiff_t step = search_radius; last < size && is_before(entities[last - 1]); step *= 2) {
    first = std::exchange(last, std::min(last + step, size));
  }
  return std::partition_point(entities.begin() + first, entities.begin() + last, is_before) - entities.begin();
}

}  // namespace

std::size_t NearestIndex::find_nearest(const EntityStore& store, const NearestQuery& query,
                                       std::vector<NearbyEntity>& result) {
  if (query.range_cm < 0 || query.count_max == 0) {
    result.clear();
    return 0;
  }
  // Most candidates that a wide search accepts are displaced again, so it first tries the radius that holds a few more
  // than count_max entities at the density of the center's cell.
  const Grid& grid = store.get_grid();
  const auto count_max = static_cast<double>(query.count_max);
  const auto cell_entity_count = static_cast<double>(load_cell(store, grid.get_cell_key(query.center)).size());
  const double area_ratio = (count_max + 2 * std::sqrt(count_max)) / (std::numbers::pi * (cell_entity_count + 1));
  const double radius_cm = std::sqrt(area_ratio) * grid.get_view_range_cm() / Grid::neighborhood_radius;
  std::size_t examined_count = 0;
  if (area_ratio < 0.5 && radius_cm < query.range_cm) {
    examined_count = search_rings(store, {query.center, static_cast<std::int32_t>(radius_cm), query.count_max}, result);
    if (result.size() == query.count_max) {
      return examined_count;
    }
  }
  return examined_count + search_rings(store, query, result);
}

std::size_t NearestIndex::search_rings(const EntityStore& store, const NearestQuery& query,
                                       std::vector<NearbyEntity>& result) {
  NearestSelection selection(query);
  const Grid& grid = store.get_grid();
  const auto offer_cell = [&](CellKey key, std::int64_t east_gap_cm, std::int64_t north_gap_cm) {
    if (square_length(east_gap_cm) + square_length(north_gap_cm) <= selection.get_distance_max()) {
      const std::span<const NearbyEntity> entities = load_cell(store, key);
      const auto is_west = [&](const NearbyEntity& entity) { return entity.position.east_cm < query.center.east_cm; };
      if (!entities.empty()) {
        selection.offer_cell(entities, search_cell(grid, key, entities, query.center, is_west), north_gap_cm);
      }
    }
  };
  const auto is_ring_in_reach = [&](int radius) {
    return square_length(grid.get_ring_gap_cm(query.center, radius)) <= selection.get_distance_max();
  };
  for (int radius = 0; radius <= Grid::neighborhood_radius && is_ring_in_reach(radius); ++radius) {
    grid.visit_ring(query.center, radius, offer_cell);
  }
  selection.tighten_bound();
  if (is_ring_in_reach(Grid::neighborhood_radius + 1)) {
    record_later_moves(store);
    store.get_cell_index().visit_distant_cells(grid, query.center, selection.get_distance_max(), later_emptied_keys_,
                                               [&](CellKey key, std::int64_t east_gap_cm, std::int64_t north_gap_cm) {
                                                 offer_cell(key, east_gap_cm, north_gap_cm);
                                                 selection.tighten_bound();
                                                 return selection.get_distance_max();
                                               });
  }
  selection.write_result(result);
  return selection.get_offered_count();
}

std::span<const NearbyEntity> NearestIndex::load_cell(const EntityStore& store, CellKey key) {
  if (const auto cell = cells_.find(key); cell != cells_.end()) {
    return cell->second.entities;
  }
  record_later_moves(store);
  const auto moved = later_moved_entities_.find(key);
  if (store.get_cell_index().count_entities(key) == 0 && moved == later_moved_entities_.end()) {
    return {};
  }
  std::unique_lock lock(*loaded_cells_mutex_);
  if (const auto cell = loaded_cells_.find(key); cell != loaded_cells_.end()) {
    return cell->second.entities;
  }
  lock.unlock();
  const std::vector<EntityId> ids = store.list_cell_entity_ids(key);
  std::vector<NearbyEntity> entities =
      moved != later_moved_entities_.end() ? moved->second : std::vector<NearbyEntity>{};
  entities.reserve(entities.size() + ids.size());
  store.prefetch_entities(ids);
  for (const EntityId id : ids) {
    if (!later_moved_ids_.contains(id)) {
      entities.push_back(describe_entity(*store.find_entity(id)));
    }
  }
  if (entities.empty()) {
    return {};
  }
  std::ranges::sort(entities, {}, get_sort_key);
  lock.lock();
  // A rehash moves the vectors, but not their elements.
  return loaded_cells_.try_emplace(key, SortedCell{std::move(entities)}).first->second.entities;
}

void NearestIndex::record_later_moves(const EntityStore& store) {
  const std::span<const EntityMove> moves = store.get_moves();
  const std::atomic_ref recorded_count(recorded_move_count_);
  if (recorded_count == moves.size()) {
    return;
  }
  const std::scoped_lock lock(*loaded_cells_mutex_);
  for (const EntityMove& move : moves.subspan(recorded_count)) {
    if (later_moved_ids_.insert(move.has_next ? move.next.id : move.previous.id).second && move.has_previous) {
      later_moved_entities_[move.previous_key].push_back(move.previous);
    }
    // The last departure from a cell that is empty is among the moves that no earlier call has seen, or the cell was
    // empty then too.
    if (move.has_previous && (!move.has_next || move.next_key != move.previous_key) &&
        store.get_cell_index().count_entities(move.previous_key) == 0) {
      later_emptied_keys_.push_back(move.previous_key);
    }
  }
  recorded_count = moves.size();
}

void NearestIndex::merge_loaded_cells() {
  if (!loaded_cells_.empty()) {
    cells_.merge(loaded_cells_);
    loaded_cells_.clear();
  }
}

void NearestIndex::apply_moves(const EntityStore& store, TaskPool* pool) {
  const std::span<const EntityMove> moves = store.get_moves().subspan(applied_move_count_);
  if (moves.empty()) {
    return;
  }
  merge_loaded_cells();
  recorded_move_count_ = applied_move_count_ += moves.size();
  later_moved_ids_.clear();
  later_moved_entities_.clear();
  later_emptied_keys_.clear();
  if (cells_.empty()) {
    return;
  }
  ++batch_number_;
  // Each cell belongs to one shard, which keeps the order of its edits.
  const std::size_t shard_count =
      pool != nullptr ? std::clamp<std::size_t>(moves.size() / moves_per_thread_min, 1, pool->get_thread_count()) : 1;
  shards_.resize(std::max(shards_.size(), shard_count));
  const Grid& grid = store.get_grid();
  const auto add_edit = [&](const CellEdit& edit) {
    shards_[(extend_hash(0, edit.key) >> 32U) * shard_count >> 32U].edits.push_back(edit);
  };
  for (const EntityMove& move : moves) {
    if (move.has_previous && move.has_next && move.previous_key == move.next_key) {
      add_edit({move.next_key, &move.previous, &move.next});
      continue;
    }
    if (move.has_previous) {
      add_edit({move.previous_key, &move.previous, nullptr});
    }
    if (move.has_next) {
      add_edit({move.next_key, nullptr, &move.next});
    }
  }
  run_tasks(pool, shard_count, shard_count, [&](std::size_t index) { apply_edits(grid, shards_[index]); });
  for (Shard& shard : std::span(shards_).first(shard_count)) {
    std::ranges::for_each(shard.dropped_keys, [&](CellKey key) { cells_.erase(key); });
    shard.dropped_keys.clear();
    shard.edits.clear();
  }
}

void NearestIndex::apply_edits(const Grid& grid, Shard& shard) {
  constexpr std::size_t prefetch_distance = 8;
  for (std::size_t index = 0; index < shard.edits.size(); ++index) {
    cells_.prefetch(shard.edits[std::min(index + prefetch_distance, shard.edits.size() - 1)].key);
    const CellEdit& edit = shard.edits[index];
    if (const auto entry = cells_.find(edit.key);
        entry != cells_.end() && !entry->second.entities.empty() && !try_edit_cell(grid, edit, entry->second)) {
      entry->second.entities.clear();
      shard.dropped_keys.push_back(edit.key);
    }
  }
}

void NearestIndex::finish_moves(const EntityStore& store, TaskPool* pool) {
  merge_loaded_cells();
  apply_moves(store, pool);
  recorded_move_count_ = applied_move_count_ = 0;
}

bool NearestIndex::try_edit_cell(const Grid& grid, const CellEdit& edit, SortedCell& cell) const {
  const NearbyEntity* previous = edit.previous;
  const NearbyEntity* next = edit.next;
  std::vector<NearbyEntity>& entities = cell.entities;
  const auto find_index = [&](const NearbyEntity* entity) {
    return entity == nullptr ? std::ssize(entities)
                             : search_cell(grid, edit.key, entities, entity->position, [&](const NearbyEntity& other) {
                                 return get_sort_key(other) < get_sort_key(*entity);
                               });
  };
  const std::ptrdiff_t previous_index = find_index(previous);
  const std::ptrdiff_t next_index = find_index(next);
  const auto first = entities.begin();
  if (previous == nullptr) {
    entities.insert(first + next_index, *next);
  } else if (next == nullptr) {
    entities.erase(first + previous_index);
  } else if (next_index <= previous_index) {
    std::move_backward(first + next_index, first + previous_index, first + previous_index + 1);
    first[next_index] = *next;
  } else {
    *std::move(first + previous_index + 1, first + next_index, first + previous_index) = *next;
  }
  cell.shifted_count = (std::exchange(cell.batch_number, batch_number_) == batch_number_ ? cell.shifted_count : 0) +
                       std::abs(next_index - previous_index);
  return !entities.empty() && cell.shifted_count <= shift_factor_max * entities.size();
}

}  // namespace twinrender
