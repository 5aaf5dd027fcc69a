#include "logic/state/entity_store.h"

#include "logic/tick_entry.h"
#include "world/entity_records.h"
#include "world/nearest_entities.h"

namespace twinrender {
namespace {

bool is_avatar(EntityId id) {
  return (id & game_entity_bit) == 0;
}

/// Saturates above the square of every valid range.
std::uint64_t compute_squared_distance(WorldPosition first, WorldPosition second) {
  const auto square_offset = [](std::int64_t offset_cm) {
    const std::uint64_t magnitude = std::min(std::abs(offset_cm), std::int64_t{1} << 31U);
    return magnitude * magnitude;
  };
  return square_offset(std::int64_t{first.east_cm} - second.east_cm) +
         square_offset(std::int64_t{first.north_cm} - second.north_cm);
}

}  // namespace

const Entity* EntityStore::find_entity(EntityId id) const {
  const auto entry = entity_cells_.find(id);
  return entry == entity_cells_.end() ? nullptr : entry->second->find_entity(id);
}

/// Each loop resolves one step of the chain of dependent loads, for all entities.
void EntityStore::prefetch_entities(std::span<const EntityId> ids) const {
  for (const EntityId id : ids) {
    entity_cells_.prefetch(id);
  }
  absl::InlinedVector<std::pair<const StoredCell*, EntityId>, command_batch_size> locations;
  for (const EntityId id : ids) {
    if (const auto entry = entity_cells_.find(id); entry != entity_cells_.end()) {
      locations.emplace_back(entry->second, id);
      prefetch_value(entry->second);
    }
  }
  for (const auto& [cell, id] : locations) {
    cell->prefetch_index();
  }
  for (const auto& [cell, id] : locations) {
    prefetch_value(cell->find_entity(id));
  }
}

const StoredCell* EntityStore::find_cell(CellKey key) const {
  const auto entry = cells_.find(key);
  return entry == cells_.end() ? nullptr : &entry->second;
}

std::vector<const Entity*> EntityStore::find_nearest(WorldPosition center, std::int32_t range_cm,
                                                     std::size_t count_max) const {
  if (range_cm < 0) {
    return {};
  }
  std::vector<const Entity*> entities = collect_candidates(center, range_cm, count_max);
  std::erase_if(entities, [&](const Entity* entity) {
    return compute_squared_distance(center, entity->position) > compute_squared_distance({}, {range_cm, 0});
  });
  const auto end = entities.begin() + std::min(count_max, entities.size());
  std::ranges::partial_sort(entities, end, {}, [&](const Entity* entity) {
    return std::pair(compute_squared_distance(center, entity->position), entity->id);
  });
  entities.erase(end, entities.end());
  return entities;
}

/// Returns a superset of the result of find_nearest(), in unspecified order.
std::vector<const Entity*> EntityStore::collect_candidates(WorldPosition center, std::int32_t range_cm,
                                                           std::size_t count_max) const {
  std::vector<const Entity*> entities;
  if (!grid_.is_exact_within(range_cm)) {
    const auto collect_cell = [&](const Cell& cell) {
      for (const Entity& entity : cell.get_entities()) {
        entities.push_back(&entity);
      }
    };
    if (range_cm <= grid_.get_view_range_cm()) {
      Grid::visit_neighborhood(grid_.get_cell_key(center), [&](CellKey key) {
        if (const StoredCell* cell = find_cell(key)) {
          collect_cell(*cell);
        }
      });
    } else {
      for (const auto& [key, cell] : cells_) {
        collect_cell(cell);
      }
    }
    return entities;
  }
  NearestEntityQuery query(grid_, center, range_cm, count_max);
  grid_.visit_neighborhood(center, [&](CellKey key, SquaredDistance distance_min) {
    if (const StoredCell* cell = query.is_in_range(distance_min) ? find_cell(key) : nullptr) {
      query.add_source(NearestEntityQuery::make_source(*cell, distance_min));
    }
  });
  query.select(0, entities);
  return entities;
}

void EntityStore::put_entity(const Entity& entity) {
  if (!is_avatar(entity.id) || entity_cells_.contains(entity.id)) {
    store_entity(entity);
  }
}

void EntityStore::remove_entity(EntityId id) {
  if (!is_avatar(id)) {
    erase_entity(id);
  }
}

void EntityStore::store_entity(Entity entity) {
  const CellKey key = grid_.get_cell_key(entity.position);
  StoredCell*& cell = entity_cells_[entity.id];
  if (cell != nullptr && cell->key != key) {
    cell->remove_entity(entity.id);
    record_change(*std::exchange(cell, nullptr), entity.id);
    if (is_avatar(entity.id)) {
      relocated_avatars_.push_back(entity.id);
    }
  }
  if (cell == nullptr) {
    cell = &get_or_create_cell(key);
  }
  cell->put_entity(grid_, entity);
  record_change(*cell, entity.id);
}

void EntityStore::erase_entity(EntityId id) {
  cancel_timer(id);
  if (const auto entry = entity_cells_.extract(id)) {
    entry.mapped()->remove_entity(id);
    record_change(*entry.mapped(), id);
  }
}

StoredCell& EntityStore::get_or_create_cell(CellKey key) {
  StoredCell& cell = cells_[key];
  cell.key = key;
  return cell;
}

void EntityStore::record_change(StoredCell& cell, EntityId id) {
  if (cell.changed_ids.empty()) {
    changed_cells_.push_back(&cell);
  }
  cell.changed_ids.push_back(id);
}

void EntityStore::set_timer(EntityId id, Tick tick) {
  cancel_timer(id);
  const Tick due_tick = std::max(tick, tick_ + 1);
  timers_.emplace(due_tick, id);
  timer_ticks_.emplace(id, due_tick);
}

void EntityStore::cancel_timer(EntityId id) {
  if (const auto entry = timer_ticks_.extract(id)) {
    timers_.erase({entry.mapped(), id});
  }
}

std::optional<EntityId> EntityStore::take_due_timer() {
  if (timers_.empty() || timers_.begin()->first > tick_) {
    return std::nullopt;
  }
  const EntityId id = timers_.begin()->second;
  cancel_timer(id);
  return id;
}

void EntityStore::begin_tick(Tick tick) {
  tick_ = tick;
  for (StoredCell* cell : changed_cells_) {
    cell->changed_ids.clear();
    if (cell->get_entities().empty()) {
      cells_.erase(cells_.find(cell->key));
    }
  }
  changed_cells_.clear();
  relocated_avatars_.clear();
}

void EntityStore::save(WireWriter& writer) const {
  std::vector<std::pair<CellKey, ByteView>> cells;
  cells.reserve(cells_.size());
  for (const auto& [key, cell] : cells_) {
    if (!cell.get_entities().empty()) {
      cells.emplace_back(key, view_entity_records(cell.get_entities()));
    }
  }
  std::ranges::sort(cells, {}, &std::pair<CellKey, ByteView>::first);
  writer(tick_, std::uint64_t{entity_cells_.size()}, std::uint64_t{timers_.size()});
  for (const auto& [key, records] : cells) {
    writer.write_raw(records.data(), records.size());
  }
  for (const auto& [tick, id] : timers_) {
    writer(tick, id);
  }
}

bool EntityStore::load(WireReader& reader) {
  std::uint64_t entity_count = 0;
  std::uint64_t timer_count = 0;
  reader(tick_, entity_count, timer_count);
  const ByteView records = reader.read_raw(entity_count * sizeof(Entity));
  entity_cells_.reserve(records.size() / sizeof(Entity));
  const bool is_complete = visit_entity_records(records, [&](const Entity& entity) {
    StoredCell& cell = get_or_create_cell(grid_.get_cell_key(entity.position));
    cell.put_entity(grid_, entity);
    entity_cells_.emplace(entity.id, &cell);
  });
  for (std::uint64_t index = 0; index < timer_count && reader.is_valid(); ++index) {
    std::pair<Tick, EntityId> timer;
    reader(timer.first, timer.second);
    timers_.insert(timers_.end(), timer);
    timer_ticks_.emplace(timer.second, timer.first);
  }
  return is_complete && reader.is_valid() && entity_cells_.size() == entity_count;
}

}  // namespace twinrender
