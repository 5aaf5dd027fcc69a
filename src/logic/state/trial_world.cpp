#include "logic/state/trial_world.h"

namespace twinrender {
namespace {

constexpr std::size_t prefetch_batch_size = 32;

}  // namespace

TrialWorld::TrialWorld(const EntityStore& entities, const BackendState& backend, std::int32_t view_range_cm)
    : entities_(entities), view_range_cm_(view_range_cm) {
  set_backend(backend);
}

const Entity* TrialWorld::find_entity(EntityId id) const {
  if (copy_) {
    return copy_->find_entity(id);
  }
  prefetch_successors(id);
  return find_changed_entity(id);
}

std::optional<std::uint32_t> TrialWorld::find_record_index(EntityId id) const {
  const std::optional<std::uint32_t> index = entities_.find_record_index(id, last_record_index_);
  last_record_index_ = index.value_or(last_record_index_);
  return index;
}

const Entity* TrialWorld::find_changed_entity(EntityId id) const {
  const std::optional<std::uint32_t> index = find_record_index(id);
  ChangeNumber number = 0;
  if (index) {
    number = change_numbers_.empty() ? 0 : change_numbers_[*index];
  } else if (const NewEntity* created = new_entities_.find(id)) {
    number = created->change_number;
  }
  if (number == 0) {
    return index ? &entities_.get_record(*index) : nullptr;
  }
  const Change& change = changes_[number - 1];
  return change.kind == ChangeKind::put ? &change.entity : nullptr;
}

void TrialWorld::prefetch_successors(EntityId id) const {
  const std::span ids = std::span(listed_ids_).subspan(prefetch_index_);
  if (ids.size() >= 2 * prefetch_batch_size && id >= ids.front() && id <= ids[2 * prefetch_batch_size - 1]) {
    entities_.prefetch_entities(ids.subspan(prefetch_batch_size, prefetch_batch_size));
    prefetch_index_ += prefetch_batch_size;
  }
}

std::vector<const Entity*> TrialWorld::find_nearest(WorldPosition center, std::int32_t range_cm,
                                                    std::size_t count_max) const {
  if (!copy_ && changes_.size() > 0) {
    EntityStore copy(view_range_cm_);
    for (const EntityId id : collect_entity_ids()) {
      copy.store_entity(*find_entity(id));
    }
    copy.begin_tick(get_tick());
    copy_ = std::move(copy);
  }
  return (copy_ ? *copy_ : entities_).find_nearest(center, range_cm, count_max);
}

std::vector<NearbyEntity> TrialWorld::find_nearest_at_tick_start(WorldPosition center, std::int32_t range_cm,
                                                                 std::size_t count_max) const {
  std::vector<NearbyEntity> nearest;
  entities_.collect_nearest({center, range_cm, count_max}, nearest);
  return nearest;
}

void TrialWorld::put_entity(const Entity& entity) {
  if (is_avatar(entity.id) && find_entity(entity.id) == nullptr) {
    // The entry that activates the rules may activate the newest format too.
    has_refused_avatar_ = true;
    throw_unknown_avatar(entity.id);
  }
  const Change change{entity};
  record_change(change);
  if (copy_) {
    copy_->store_entity(change.entity);
  }
}

void TrialWorld::remove_entity(EntityId id) {
  if (is_avatar(id)) {
    return;
  }
  record_change({.entity = {.id = id}, .kind = ChangeKind::removal});
  if (copy_) {
    copy_->erase_entity(id);
  }
}

void TrialWorld::set_timer(EntityId id, api::Tick tick) {
  changes_.push_back({{.id = id, .position_tick = tick}, ChangeKind::timer});
}

void TrialWorld::record_change(Change change) {
  const EntityId id = change.entity.id;
  change_numbers_.resize(entities_.get_entity_count());
  ChangeNumber* number = nullptr;
  if (const std::optional<std::uint32_t> index = find_record_index(id)) {
    change.index_hint = *index;
    number = &change_numbers_[*index];
  } else {
    NewEntity* created = new_entities_.find(id);
    number = &(created != nullptr ? *created : new_entities_.insert({id})).change_number;
  }
  if (*number != 0 && change.kind == ChangeKind::put && changes_[*number - 1].kind == ChangeKind::put) {
    changes_[*number - 1] = change;
  } else {
    changes_.push_back(change);
    *number = static_cast<ChangeNumber>(changes_.size());
  }
}

const std::vector<EntityId>& TrialWorld::list_entity_ids() {
  prefetch_index_ = 0;
  return listed_ids_ = collect_entity_ids();
}

std::vector<EntityId> TrialWorld::collect_entity_ids() const {
  std::vector<EntityId> ids = entities_.list_entity_ids();
  if (changes_.size() == 0) {
    return ids;
  }
  std::ranges::transform(new_entities_.get_records(), std::back_inserter(ids), &NewEntity::id);
  std::erase_if(ids, [this](EntityId id) { return find_changed_entity(id) == nullptr; });
  if (!new_entities_.get_records().empty()) {
    std::ranges::sort(ids);
  }
  return ids;
}

void TrialWorld::apply_changes(RulesWorld& world) {
  EntityStore& entities = world.get_mutable_entities();
  entities.reserve_changes(changes_.size());
  for (std::size_t number = 0; number < changes_.size(); ++number) {
    if (number + prefetch_batch_size < changes_.size()) {
      entities.prefetch_record(changes_[number + prefetch_batch_size].index_hint);
    }
    const auto& [entity, kind, index_hint] = changes_[number];
    if (kind == ChangeKind::removal) {
      entities.remove_entity(entity.id);
    } else if (kind == ChangeKind::timer) {
      entities.set_timer(entity.id, entity.position_tick);
    } else if (const std::optional<std::uint32_t> index = entities.find_record_index(entity.id, index_hint)) {
      entities.commit_update(entity, entities.prepare_update(entities.get_record(*index), entity), *index);
    } else {
      entities.store_entity(entity);
    }
  }
  world.apply_effects(take_effects());
}

}  // namespace twinrender
