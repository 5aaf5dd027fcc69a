#include "logic/state/entity_store.h"

#include <hwy/contrib/sort/vqsort.h>

#include "world/cell_edits.h"
#include "world/state_hash.h"

namespace twinrender {
namespace {

std::uint64_t hash_timer(EntityId id, Tick tick) {
  return extend_hash(extend_hash(0, id), tick);
}

}  // namespace

std::vector<EntityId> EntityStore::list_entity_ids() const {
  std::vector<EntityId> ids(get_entity_count());
  std::ranges::transform(entities_.get_records(), ids.begin(), &Entity::id);
  hwy::Sorter()(ids.data(), ids.size(), hwy::SortAscending());
  return ids;
}

std::size_t EntityStore::collect_nearest(const NearestQuery& query, std::vector<NearbyEntity>& result) const {
  current_index_.apply_moves(*this);
  return current_index_.find_nearest(*this, query, result);
}

std::vector<const Entity*> EntityStore::find_nearest(WorldPosition center, std::int32_t range_cm,
                                                     std::size_t count_max) const {
  std::vector<NearbyEntity> nearest;
  collect_nearest({center, range_cm, count_max}, nearest);
  prefetch_entities(std::views::transform(nearest, &NearbyEntity::id));
  std::vector<const Entity*> entities(nearest.size());
  std::ranges::transform(nearest, entities.begin(), [&](const NearbyEntity& entity) { return find_entity(entity.id); });
  return entities;
}

std::vector<NearbyEntity> EntityStore::find_nearest_at_tick_start(const NearestQuery& query) const {
  std::vector<NearbyEntity> nearest;
  tick_start_index_.find_nearest(*this, query, nearest);
  return nearest;
}

void EntityStore::prepare_concurrent_reads() const {
  current_index_.apply_moves(*this);
}

void EntityStore::discard_moves(TaskPool* pool) {
  current_index_.finish_moves(*this, pool);
  tick_start_index_.finish_moves(*this, pool);
  moves_.clear();
}

bool EntityStore::put_entity(const Entity& entity) {
  if (is_avatar(entity.id) && find_entity(entity.id) == nullptr) {
    return false;
  }
  store_entity(entity);
  return true;
}

void EntityStore::remove_entity(EntityId id) {
  if (!is_avatar(id)) {
    erase_entity(id);
  }
}

void EntityStore::store_entity(Entity entity) {
  Entity* stored = entities_.find(entity.id);
  if (stored != nullptr) {
    update_record(*stored, entity, prepare_update(*stored, entity));
    return;
  }
  const CellKey key = grid_.get_cell_key(entity.position);
  record_undo<Entity>(entity_undo_log_, entity.id, nullptr);
  hash_ += hash_entity(entity);
  entities_.insert(entity);
  cell_index_.add_entity(key, entity.id);
  moves_.push_back({.next = describe_entity(entity), .next_key = key, .has_next = true});
  changes_.push_back({key, entity.id});
}

EntityUpdate EntityStore::prepare_update(const Entity& previous, const Entity& next) const {
  const CellKey key = grid_.get_cell_key(next.position);
  return {.hash_difference = hash_entity(next) - hash_entity(previous),
          .changed_bytes = find_changed_bytes(previous, next),
          .previous_key = previous.position == next.position ? key : grid_.get_cell_key(previous.position),
          .next_key = key};
}

void EntityStore::commit_update(const Entity& next, const EntityUpdate& update, std::uint32_t index_hint) {
  update_record(entities_.get_mutable_record(find_record_index(next.id, index_hint).value()), next, update);
}

void EntityStore::update_record(Entity& stored, const Entity& next, const EntityUpdate& update) {
  record_undo(entity_undo_log_, next.id, &stored);
  hash_ += update.hash_difference;
  if (stored.position != next.position || stored.kind != next.kind) {
    moves_.push_back(
        {describe_entity(stored), describe_entity(next), update.previous_key, update.next_key, true, true});
  }
  stored = next;
  if (update.previous_key != update.next_key) {
    remove_from_cell(update.previous_key, next.id);
    cell_index_.add_entity(update.next_key, next.id);
    if (is_avatar(next.id)) {
      relocated_avatars_.emplace_back(next.id);
    }
  }
  changes_.push_back({update.next_key, next.id, update.changed_bytes});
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
    const CellKey key = grid_.get_cell_key(entity->position);
    moves_.push_back({.previous = describe_entity(*entity), .previous_key = key, .has_previous = true});
    remove_from_cell(key, id);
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
  changes_.push_back({key, id});
}

void EntityStore::set_timer(EntityId id, api::Tick tick) {
  store_timer({id, std::max<Tick>(tick, tick_ + 1) - timer_offset_});
}

/// Keeps a tick that has passed, as the timers of a restored world have.
void EntityStore::store_timer(Timer timer) {
  cancel_timer(timer.id);
  record_undo<Timer>(timer_undo_log_, timer.id, nullptr);
  hash_ += hash_timer(timer.id, timer.tick);
  timers_.insert(timer);
  std::vector<EntityId>& ids = timer_queue_[timer.tick];
  queue_indexes_.push_back(static_cast<std::uint32_t>(ids.size()));
  ids.push_back(timer.id);
}

void EntityStore::postpone_timers(TickCount tick_count) {
  const auto timers = timers_.get_records();
  for (const Timer& timer : std::vector(timers.begin(), timers.end())) {
    // A game may use the highest tick for a timer that is never due.
    store_timer({timer.id, std::max<Tick>(timer.tick, timer.tick + tick_count)});
  }
}

void EntityStore::dequeue_timer(Timer timer, std::uint32_t queue_index) {
  const auto slot = timer_queue_.find(timer.tick);
  if (slot == timer_queue_.end() || queue_index >= slot->second.size() || slot->second[queue_index] != timer.id) {
    return;
  }
  std::vector<EntityId>& ids = slot->second;
  ids[queue_index] = ids.back();
  queue_indexes_[timers_.get_index(ids.back())] = queue_index;
  ids.pop_back();
  if (ids.empty()) {
    timer_queue_.erase(slot);
  } else if (ids.size() < ids.capacity() / 4) {
    ids.shrink_to_fit();
  }
}

bool EntityStore::is_timer_set(Timer timer) const {
  const Timer* stored = timers_.find(timer.id);
  return stored != nullptr && stored->tick == timer.tick;
}

void EntityStore::cancel_timer(EntityId id) {
  if (const Timer* timer = timers_.find(id)) {
    record_undo(timer_undo_log_, id, timer);
    hash_ -= hash_timer(id, timer->tick);
    std::uint32_t& queue_index = queue_indexes_[timers_.get_index(id)];
    dequeue_timer(*timer, queue_index);
    // As in timers_, the last record takes the index of the erased one.
    queue_index = queue_indexes_.back();
    queue_indexes_.pop_back();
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
  discard_moves();
  changes_.clear();
  relocated_avatars_.clear();
}

void EntityStore::collect_due_timers() {
  for (; !timer_queue_.empty() && timer_queue_.begin()->first <= tick_ - timer_offset_;
       timer_queue_.erase(timer_queue_.begin())) {
    const auto& [due_tick, ids] = *timer_queue_.begin();
    timers_.prefetch_records(ids);
    for (const EntityId id : ids) {
      due_timers_.push_back({id, due_tick});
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

bool EntityStore::load_part(WireReader& reader) {
  const auto load_entity = [this](const Entity& entity) {
    check_invariant(find_entity(entity.id) == nullptr, "the snapshot's entity id={} is repeated", entity.id);
    hash_ += hash_entity(entity);
    entities_.insert(entity);
    cell_index_.add_entity(grid_.get_cell_key(entity.position), entity.id);
  };
  return entities_.load_part(reader, load_entity, tick_) &&
         timers_.load_part(reader, [this](Timer timer) { store_timer(timer); });
}

}  // namespace twinrender
