#pragma once

#include "logic/state/rules_world.h"

namespace twinrender {

/// The world in which a migration is tried, at the tick after that of entities. It changes neither store. The log waits
/// for the trial, so it holds only the changes, and copies the other entities only if a query needs their index.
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
  void set_timer(EntityId id, api::Tick tick) override;

  /// Returns every id in ascending order. The result is valid until the next call.
  [[nodiscard]] const std::vector<EntityId>& list_entity_ids();
  /// Returns false if the rules may have acted otherwise in a log format that ignores an unknown avatar.
  [[nodiscard]] bool is_format_independent() const { return !has_refused_avatar_; }
  /// Leaves world as the same calls would have, to the order of its tables. Requires that world has the trial's tick,
  /// and is otherwise as it was at the construction.
  void apply_changes(RulesWorld& world);

 private:
  enum class ChangeKind : std::uint8_t { put, removal, timer };

  struct Change {
    Entity entity;  ///< A removal has only its id, and a timer also its tick, as position_tick.
    ChangeKind kind = ChangeKind::put;
    std::uint32_t index_hint = 0;  ///< The entity's record index in entities_, if it has one.
  };

  /// 1 plus the index in changes_ of an entity's last put or removal, or 0 without one.
  using ChangeNumber = std::uint32_t;

  struct NewEntity {
    EntityId id = 0;
    ChangeNumber change_number = 0;
  };

  /// Returns the entity without regard to copy_.
  [[nodiscard]] const Entity* find_changed_entity(EntityId id) const;
  [[nodiscard]] std::vector<EntityId> collect_entity_ids() const;
  /// A migration mostly visits the entities in the order of listed_ids_, so this loads those after id.
  void prefetch_successors(EntityId id) const;
  /// Returns the index in entities_. A put mostly follows a read of its entity, which saves a lookup.
  [[nodiscard]] std::optional<std::uint32_t> find_record_index(EntityId id) const;
  void record_change(Change change);

  const EntityStore& entities_;
  std::int32_t view_range_cm_;
  /// In the order of the calls, except that a put replaces its entity's last change if that is a put too.
  ChunkedVector<Change> changes_;
  /// By the record index of entities_. It is empty until the first put or removal.
  std::vector<ChangeNumber> change_numbers_;
  IdTable<NewEntity> new_entities_;
  mutable std::uint32_t last_record_index_ = 0;
  bool has_refused_avatar_ = false;
  std::vector<EntityId> listed_ids_;
  mutable std::size_t prefetch_index_ = 0;  ///< In listed_ids_, of the last batch that has been prefetched.
  /// Once it is present, it has all entities.
  mutable std::optional<EntityStore> copy_;
};

}  // namespace twinrender
