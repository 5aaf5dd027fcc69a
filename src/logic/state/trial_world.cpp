#include "logic/state/trial_world.h"

#include "logic/state/rules_world.h"

namespace twinrender {

TrialWorld::TrialWorld(const EntityStore& entities, const BackendState& backend, std::int32_t view_range_cm)
    : entities_(entities), view_range_cm_(view_range_cm) {
  set_backend(backend);
}

const Entity* TrialWorld::find_entity(EntityId id) const {
  if (copy_) {
    return copy_->find_entity(id);
  }
  const ChangedEntity* change = changes_.find(id);
  if (change == nullptr) {
    return entities_.find_entity(id);
  }
  return change->value ? &*change->value : nullptr;
}

std::vector<const Entity*> TrialWorld::find_nearest(WorldPosition center, std::int32_t range_cm,
                                                    std::size_t count_max) const {
  if (!copy_ && !changes_.get_records().empty()) {
    EntityStore copy(view_range_cm_);
    for (const EntityId id : list_entity_ids()) {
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
    throw_unknown_avatar(entity.id);
  }
  copy_ ? copy_->store_entity(entity) : record_change(entity.id, entity);
}

void TrialWorld::remove_entity(EntityId id) {
  if (!is_avatar(id)) {
    copy_ ? copy_->erase_entity(id) : record_change(id, std::nullopt);
  }
}

void TrialWorld::record_change(EntityId id, const std::optional<Entity>& value) {
  ChangedEntity* change = changes_.find(id);
  (change != nullptr ? *change : changes_.insert({id})).value = value;
}

std::vector<EntityId> TrialWorld::list_entity_ids() const {
  std::vector<EntityId> ids = (copy_ ? *copy_ : entities_).list_entity_ids();
  if (copy_ || changes_.get_records().empty()) {
    return ids;
  }
  std::erase_if(ids, [this](EntityId id) { return changes_.find(id) != nullptr; });
  for (const ChangedEntity& change : changes_.get_records()) {
    if (change.value) {
      ids.push_back(change.id);
    }
  }
  std::ranges::sort(ids);
  return ids;
}

}  // namespace twinrender
