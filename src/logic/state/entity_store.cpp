#include "logic/state/entity_store.h"

#include "world/cell_edits.h"
#include "world/nearest_entities.h"
#include "world/state_hash.h"

namespace twinrender {
namespace {

void append_pointers(std::span<const Entity> entities, std::vector<const Entity*>& pointers) {
  for (const Entity& entity : entities) {
    pointers.push_back(&entity);
  }
}

}  // namespace
namespace {

/// The timer queue is rebuilt when cancellations have made it this many times as large as necessary.
constexpr std::size_t queued_timer_factor_max = 32;
/// Each insertion or removal moves half of a query cell, and this many cost about as much as loading it again.
constexpr std::size_t query_cell_resize_count_max = 64;

bool is_avatar(EntityId id) {
  return (id & game_entity_bit) == 0;
}

std::uint64_t hash_timer(EntityId id, Tick tick) {
  return extend_hash(extend_hash(0, id), tick);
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

std::vector<EntityId> EntityStore::list_entity_ids() const {
  std::vector<EntityId> ids(get_entity_count());
  std::ranges::transform(entities_.get_records(), ids.begin(), &Entity::id);
  std::ranges::sort(ids);
  return ids;
}

const Cell* EntityStore::load_query_cell(CellKey key) const {
  if (const auto cell = query_cells_.find(key); cell != query_cells_.end()) {
    cell->second.resize_count = 0;
    return &cell->second.cell;
  }
  const std::span<const EntityId> ids = get_cell_entity_ids(key);
  if (ids.empty()) {
    return nullptr;
  }
  prefetch_entities(ids);
  Cell* cell = &query_cells_[key].cell;
  for (const EntityId id : ids) {
    cell->put_entity(grid_, *find_entity(id));
  }
  return cell;
}

std::vector<const Entity*> EntityStore::find_nearest(WorldPosition center, std::int32_t range_cm,
                                                     std::size_t count_max) const {
  if (range_cm < 0 || count_max == 0) {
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

std::vector<const Entity*> EntityStore::collect_ring_candidates(WorldPosition center, std::int32_t range_cm,
                                                                std::size_t count_max) const {
  const auto get_distance = [&](const Entity* entity) { return compute_squared_distance(center, entity->position); };
  auto distance_max = compute_squared_distance({}, {range_cm, 0});
  std::vector<const Entity*> entities;
  // Beyond one cell per entity, reading every entity is cheaper.
  std::size_t cell_count = 0;
  for (int radius = 0; cell_count < entities_.get_records().size(); ++radius) {
    const std::size_t previous_count = entities.size();
    Grid::visit_ring(grid_.get_cell_key(center), radius, [&](CellKey key) {
      ++cell_count;
      for (const EntityId id : get_cell_entity_ids(key)) {
        entities.push_back(find_entity(id));
      }
    });
    if (previous_count < count_max && entities.size() >= count_max) {
      std::ranges::nth_element(entities, entities.begin() + (count_max - 1), {}, get_distance);
      distance_max = std::min(distance_max, get_distance(entities[count_max - 1]));
    }
    if (compute_squared_distance({}, {grid_.get_ring_range_cm(radius), 0}) >= distance_max) {
      return entities;
    }
  }
  entities.clear();
  append_pointers(entities_.get_records(), entities);
  return entities;
}

std::vector<const Entity*> EntityStore::collect_candidates(WorldPosition center, std::int32_t range_cm,
                                                           std::size_t count_max) const {
  if (range_cm > grid_.get_view_range_cm()) {
    return collect_ring_candidates(center, range_cm, count_max);
  }
  std::vector<const Entity*> entities;
  if (!grid_.is_exact_within(range_cm)) {
    Grid::visit_neighborhood(grid_.get_cell_key(center), [&](CellKey key) {
      if (const Cell* cell = load_query_cell(key)) {
        append_pointers(cell->get_entities(), entities);
      }
    });
    return entities;
  }
  NearestEntityQuery query(grid_, center, range_cm, count_max);
  grid_.visit_neighborhood(center, [&](CellKey key, SquaredDistance distance_min) {
    if (const Cell* cell = query.is_in_range(distance_min) ? load_query_cell(key) : nullptr) {
      query.add_source(NearestEntityQuery::make_source(*cell, distance_min));
    }
  });
  query.select(0, entities);
  return entities;
}

void EntityStore::put_entity(const Entity& entity) {
  if (!is_avatar(entity.id) || find_entity(entity.id) != nullptr) {
    store_entity(entity);
  }
}

void EntityStore::remove_entity(EntityId id) {
  if (!is_avatar(id)) {
    erase_entity(id);
  }
}

void EntityStore::edit_query_cell(CellKey key, const auto& edit) {
  const auto entry = query_cells_.find(key);
  if (entry == query_cells_.end()) {
    return;
  }
  auto& [cell, resize_count] = entry->second;
  const std::size_t previous_size = cell.get_entities().size();
  edit(cell);
  resize_count += cell.get_entities().size() != previous_size ? 1 : 0;
  if (cell.get_entities().empty() || resize_count > query_cell_resize_count_max) {
    query_cells_.erase(entry);
  }
}

void EntityStore::store_entity(Entity entity) {
  const CellKey key = grid_.get_cell_key(entity.position);
  EntityChange change{key, entity.id};
  hash_ += hash_entity(entity);
  Entity* stored = entities_.find(entity.id);
  record_undo(entity_undo_log_, entity.id, stored);
  if (stored != nullptr) {
    hash_ -= hash_entity(*stored);
    const CellKey previous_key = stored->position == entity.position ? key : grid_.get_cell_key(stored->position);
    change.changed_bytes = find_changed_bytes(*stored, entity);
    *stored = entity;
    if (previous_key != key) {
      remove_from_cell(previous_key, entity.id);
      cell_index_.add_entity(key, entity.id);
      if (is_avatar(entity.id)) {
        relocated_avatars_.emplace_back(entity.id);
      }
    }
  } else {
    entities_.insert(entity);
    cell_index_.add_entity(key, entity.id);
  }
  edit_query_cell(key, [&](Cell& cell) { cell.put_entity(grid_, entity); });
  changes_.push_back(change);
}

void EntityStore::erase_entity(EntityId id) {
  cancel_timer(id);
  erase_record(id);
}

/// Leaves the entity's timer.
void EntityStore::erase_record(EntityId id) {
  if (const Entity* entity = find_entity(id)) {
    record_undo(entity_undo_log_, id, entity);
    hash_ -= hash_entity(*entity);
    remove_from_cell(get_cell_key(id), id);
    entities_.erase(id);
  }
}

void EntityStore::commit_transaction() {
  is_in_transaction_ = false;
  entity_undo_log_.clear();
  timer_undo_log_.clear();
}

void EntityStore::roll_back_transaction() {
  is_in_transaction_ = false;
  for (const auto& [id, entity] : std::views::reverse(entity_undo_log_)) {
    if (entity) {
      store_entity(*entity);
    } else {
      erase_record(id);
    }
  }
  for (const auto& [id, timer] : std::views::reverse(timer_undo_log_)) {
    if (timer) {
      store_timer(*timer);
    } else {
      cancel_timer(id);
    }
  }
  commit_transaction();
}

void EntityStore::remove_from_cell(CellKey key, EntityId id) {
  cell_index_.remove_entity(key, id);
  edit_query_cell(key, [&](Cell& cell) { cell.remove_entity(id); });
  changes_.push_back({key, id});
}

void EntityStore::set_timer(EntityId id, api::Tick tick) {
  store_timer({id, std::max<Tick>(tick, tick_ + 1)});
}

/// Keeps a tick that has passed, as the timers of a restored world have.
void EntityStore::store_timer(Timer timer) {
  cancel_timer(timer.id);
  record_undo<Timer>(timer_undo_log_, timer.id, nullptr);
  hash_ += hash_timer(timer.id, timer.tick);
  timers_.insert(timer);
  queue_timer(timer);
}

void EntityStore::postpone_timers(TickCount tick_count) {
  const std::span<const Timer> timers = timers_.get_records();
  for (const Timer& timer : std::vector(timers.begin(), timers.end())) {
    // A game may use the highest tick for a timer that is never due.
    store_timer({timer.id, std::max<Tick>(timer.tick, timer.tick + tick_count)});
  }
}

void EntityStore::queue_timer(Timer timer) {
  timer_queue_[timer.tick].push_back(timer.id);
  ++queued_timer_count_;
}

bool EntityStore::is_timer_set(Timer timer) const {
  const Timer* stored = timers_.find(timer.id);
  return stored != nullptr && stored->tick == timer.tick;
}

void EntityStore::cancel_timer(EntityId id) {
  if (const Timer* timer = timers_.find(id)) {
    record_undo(timer_undo_log_, id, timer);
    hash_ -= hash_timer(id, timer->tick);
    timers_.erase(id);
  }
}

std::optional<EntityId> EntityStore::take_due_timer() {
  if (due_timers_.empty()) {
    collect_due_timers();
  }
  while (!due_timers_.empty()) {
    const Timer timer = due_timers_.back();
    due_timers_.pop_back();
    if (is_timer_set(timer)) {
      cancel_timer(timer.id);
      return timer.id;
    }
  }
  return std::nullopt;
}

void EntityStore::begin_tick(Tick tick) {
  tick_ = tick;
  changes_.clear();
  relocated_avatars_.clear();
}

void EntityStore::collect_due_timers() {
  if (queued_timer_count_ > queued_timer_factor_max * timers_.get_records().size()) {
    timer_queue_.clear();
    queued_timer_count_ = 0;
    for (const Timer& timer : timers_.get_records()) {
      queue_timer(timer);
    }
  }
  for (; !timer_queue_.empty() && timer_queue_.begin()->first <= tick_; timer_queue_.erase(timer_queue_.begin())) {
    const auto& [due_tick, ids] = *timer_queue_.begin();
    queued_timer_count_ -= ids.size();
    timers_.prefetch_records(ids);
    for (const EntityId id : ids) {
      if (is_timer_set({id, due_tick})) {
        due_timers_.push_back({id, due_tick});
      }
    }
  }
  std::ranges::sort(due_timers_, std::greater{}, [](const Timer& timer) { return std::pair(timer.tick, timer.id); });
  prefetch_entities(std::views::transform(due_timers_, &Timer::id));
}

void EntityStore::save(WireWriter& writer) const {
  writer(tick_);
  entities_.save(writer);
  timers_.save(writer);
}

void EntityStore::start_snapshot() {
  entities_.start_snapshot(encode_message(tick_));
  timers_.start_snapshot();
}

bool EntityStore::load(WireReader& reader) {
  reader(tick_);
  const std::optional<std::vector<Entity>> entities = SnapshotTable<Entity>::read_records(reader);
  const std::optional<std::vector<Timer>> timers = SnapshotTable<Timer>::read_records(reader);
  if (!entities || !timers) {
    return false;
  }
  for (const Entity& entity : *entities) {
    store_entity(entity);
  }
  changes_ = {};
  for (const Timer& timer : *timers) {
    store_timer(timer);
  }
  return get_entity_count() == entities->size();
}

}  // namespace twinrender
