#pragma once

#include "logic/backend/effect_world.h"
#include "logic/state/entity_store.h"

namespace twinrender {

/// The world in which a migration is tried, at the tick after that of entities. It changes neither store. The log waits
/// for the trial, so it holds only the changed entities, and copies the others only if a query needs their index.
class TrialWorld final : public EffectWorld {
 public:
  TrialWorld(const EntityStore& entities, const BackendState& backend, std::int32_t view_range_cm);

  [[nodiscard]] api::Tick get_tick() const override { return entities_.get_tick() + 1; }
  [[nodiscard]] const Entity* find_entity(EntityId id) const override;
  [[nodiscard]] std::vector<const Entity*> find_nearest(WorldPosition center, std::int32_t range_cm,
                                                        std::size_t count_max) const override;
  [[nodiscard]] std::vector<NearbyEntity> find_nearest_at_tick_start(WorldPosition center, std::int32_t range_cm,
                                                                     std::size_t count_max) const override;
  void put_entity(const Entity& entity) override;
  void remove_entity(EntityId id) override;
  /// The rules cannot read a timer.
  void set_timer(EntityId /*id*/, api::Tick /*tick*/) override {}

  /// Returns every id in ascending order.
  [[nodiscard]] std::vector<EntityId> list_entity_ids() const;

 private:
  struct ChangedEntity {
    EntityId id = 0;
    std::optional<Entity> value;
  };

  void record_change(EntityId id, const std::optional<Entity>& value);

  const EntityStore& entities_;
  std::int32_t view_range_cm_;
  IdTable<ChangedEntity> changes_;
  /// Once it is present, it has all entities, and changes_ no longer counts.
  mutable std::optional<EntityStore> copy_;
};

}  // namespace twinrender
