#include "logic/apply/speculative_world.h"

namespace twinrender {

void SpeculativeWorld::reset(const EntityStore& entities, const BackendState& backend, Tick tick) {
  store_ = &entities;
  tick_ = tick;
  set_backend(backend);
  effects_.clear();
  reads_.clear();
  writes_.clear();
  queries_.clear();
  transaction_ends_.assign(1, {});
}

void SpeculativeWorld::finish_transaction() {
  if (has_effects()) {
    effects_.push_back(take_effects());
  }
  transaction_ends_.push_back(
      {reads_.size(), writes_.size(), queries_.size(), effects_.size(), std::exchange(is_abandoned_, false)});
  local_entities_.clear();
  written_ids_.clear();
}

SpeculativeWorld::LocalEntity& SpeculativeWorld::load_entity(EntityId id) const {
  const auto [entry, is_new] = local_entities_.try_emplace(id);
  if (is_new) {
    reads_.push_back(id);
    if (const Entity* entity = store_->find_entity(id)) {
      entry->second = {.value = *entity, .record_index = store_->get_record_index(id)};
    }
  }
  return entry->second;
}

const Entity* SpeculativeWorld::find_entity(EntityId id) const {
  const std::optional<Entity>& value = load_entity(id).value;
  return value ? &*value : nullptr;
}

std::vector<const Entity*> SpeculativeWorld::find_nearest(WorldPosition center, std::int32_t range_cm,
                                                          std::size_t count_max) const {
  if (range_cm < 0) {
    return {};
  }
  // Each written entity may drop out of the store's result.
  Query& query = queries_.emplace_back(Query{{center, range_cm, std::max(count_max, count_max + written_ids_.size())}});
  store_->collect_nearest(query.query, query.result);
  std::vector<std::pair<std::uint64_t, EntityId>> ranks;
  for (const NearbyEntity& entity : query.result) {
    if (const auto local = local_entities_.find(entity.id);
        local == local_entities_.end() || !local->second.is_written) {
      ranks.emplace_back(compute_squared_distance(center, entity.position), entity.id);
    }
  }
  for (const EntityId id : written_ids_) {
    if (const Entity* entity = find_entity(id)) {
      const std::uint64_t distance = compute_squared_distance(center, entity->position);
      if (distance <= compute_squared_distance({}, {range_cm, 0})) {
        ranks.emplace_back(distance, id);
      }
    }
  }
  std::ranges::sort(ranks);
  ranks.resize(std::min(ranks.size(), count_max));
  store_->prefetch_entities(std::views::values(ranks));
  std::vector<const Entity*> entities(ranks.size());
  std::ranges::transform(ranks, entities.begin(), [&](const auto& rank) { return find_entity(rank.second); });
  return entities;
}

std::vector<NearbyEntity> SpeculativeWorld::find_nearest_at_tick_start(WorldPosition center, std::int32_t range_cm,
                                                                       std::size_t count_max) const {
  if (tick_ == store_->get_tick() || store_->get_moves().empty()) {
    return store_->find_nearest_at_tick_start({center, range_cm, count_max});
  }
  // The store's moves are those of an earlier tick, so tick_ starts with its current state.
  std::vector<NearbyEntity> nearest;
  store_->collect_nearest({center, range_cm, count_max}, nearest);
  return nearest;
}

void SpeculativeWorld::write_entity(EntityId id, const std::optional<Entity>& value) {
  LocalEntity& local = load_entity(id);
  local.value = value;
  if (!std::exchange(local.is_written, true)) {
    written_ids_.push_back(id);
  }
}

void SpeculativeWorld::put_entity(const Entity& entity) {
  if (const LocalEntity& local = load_entity(entity.id); local.value) {
    writes_.push_back({.kind = WriteKind::update_entity,
                       .record_index = local.record_index,
                       .entity = entity,
                       .update = store_->prepare_update(*local.value, entity)});
  } else if (!is_avatar(entity.id)) {
    writes_.push_back({.kind = WriteKind::create_entity, .entity = entity});
  } else {
    // The result depends on the entry's format, which only the serial run knows.
    is_abandoned_ = true;
    return;
  }
  write_entity(entity.id, entity);
}

void SpeculativeWorld::remove_entity(EntityId id) {
  if (!is_avatar(id)) {
    writes_.push_back({.kind = WriteKind::remove_entity, .entity = {.id = id}});
    write_entity(id, std::nullopt);
  }
}

void SpeculativeWorld::set_timer(EntityId id, api::Tick tick) {
  writes_.push_back({.kind = WriteKind::set_timer, .timer_tick = tick, .entity = {.id = id}});
}

void SpeculativeWorld::prefetch_logs() const {
  prefetch_span(std::span(reads_));
  prefetch_span(std::span(transaction_ends_));
  // The processor continues a sequential read by itself.
  prefetch_span(std::span(writes_).first(std::min<std::size_t>(writes_.size(), 8)));
}

void SpeculativeWorld::prefetch_written_records() const {
  for (const Write& write : writes_) {
    write.kind == WriteKind::update_entity ? store_->prefetch_record(write.record_index)
                                           : store_->prefetch_slots(write.entity.id);
  }
}

bool SpeculativeWorld::are_reads_current(std::size_t transaction_index, const RulesWorld& world,
                                         const WrittenIds& written_ids) const {
  const auto is_written = [&](EntityId id) { return written_ids.contains(id); };
  const auto has_other_result = [&](const Query& query) {
    std::vector<NearbyEntity> result;
    store_->collect_nearest(query.query, result);
    return result != query.result;
  };
  const auto is_outdated = [&](const CallEffects& effects) { return !effects.is_current(world.get_backend()); };
  return std::ranges::none_of(get_slice(reads_, transaction_index, &TransactionEnd::read_count), is_written) &&
         std::ranges::none_of(get_slice(queries_, transaction_index, &TransactionEnd::query_count), has_other_result) &&
         std::ranges::none_of(get_slice(effects_, transaction_index, &TransactionEnd::effect_count), is_outdated);
}

bool SpeculativeWorld::try_commit(std::size_t transaction_index, RulesWorld& world, WrittenIds& written_ids) const {
  if (transaction_ends_[transaction_index + 1].is_abandoned ||
      !are_reads_current(transaction_index, world, written_ids)) {
    return false;
  }
  for (const CallEffects& effects : get_slice(effects_, transaction_index, &TransactionEnd::effect_count)) {
    world.apply_effects(effects);
  }
  for (const Write& write : get_slice(writes_, transaction_index, &TransactionEnd::write_count)) {
    switch (write.kind) {
      case WriteKind::update_entity:
        world.get_mutable_entities().commit_update(write.entity, write.update, write.record_index);
        break;
      case WriteKind::create_entity:
        world.put_entity(write.entity);
        break;
      case WriteKind::remove_entity:
        world.remove_entity(write.entity.id);
        break;
      case WriteKind::set_timer:
        world.set_timer(write.entity.id, write.timer_tick);
        continue;
    }
    written_ids.insert(write.entity.id);
  }
  return true;
}

}  // namespace twinrender
