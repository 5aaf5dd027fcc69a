#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/container/node_hash_map.h>

#include "protocol/wire.h"
#include "world/cell.h"

namespace twinrender {

struct StoredCell : Cell {
  CellKey key = 0;
  /// The entities that changed, entered or left in the current tick, in any order and with repeats.
  absl::InlinedVector<EntityId, 3> changed_ids;
};

/// The game's entities and timers on a logic node, with a record of the current tick's changes.
class EntityStore final : public World {
 public:
  explicit EntityStore(std::int32_t view_range_cm) : grid_(view_range_cm) {}

  [[nodiscard]] Tick get_tick() const override { return tick_; }
  [[nodiscard]] const Entity* find_entity(EntityId id) const override;
  [[nodiscard]] std::vector<const Entity*> find_nearest(WorldPosition center, std::int32_t range_cm,
                                                        std::size_t count_max) const override;
  /// Ignores an avatar that has no session.
  void put_entity(const Entity& entity) override;
  /// Also cancels the entity's timer.
  void remove_entity(EntityId id) override;
  void set_timer(EntityId id, Tick tick) override;

  /// Discards the record of the previous tick's changes.
  void begin_tick(Tick tick);
  /// Removes and returns the earliest timer that is due, with ties broken by id.
  [[nodiscard]] std::optional<EntityId> take_due_timer();
  /// Unlike put_entity() and remove_entity(), these two also apply to avatars.
  void store_entity(Entity entity);
  void erase_entity(EntityId id);

  /// Starts loading what a change of these entities reads.
  void prefetch_entities(std::span<const EntityId> ids) const;
  [[nodiscard]] const Grid& get_grid() const { return grid_; }
  [[nodiscard]] std::size_t get_entity_count() const { return entity_cells_.size(); }
  [[nodiscard]] const StoredCell* find_cell(CellKey key) const;
  /// Requires that the entity exists.
  [[nodiscard]] CellKey get_cell_key(EntityId id) const { return entity_cells_.at(id)->key; }
  [[nodiscard]] std::span<StoredCell* const> get_changed_cells() const { return changed_cells_; }
  /// Returns the avatars that moved to another cell in the current tick, with repeats.
  [[nodiscard]] std::span<const SessionId> get_relocated_avatars() const { return relocated_avatars_; }

  /// The bytes depend only on logical state.
  void save(WireWriter& writer) const;
  /// Requires an empty store. Returns false if the data is malformed.
  [[nodiscard]] bool load(WireReader& reader);

 private:
  StoredCell& get_or_create_cell(CellKey key);
  void record_change(StoredCell& cell, EntityId id);
  void cancel_timer(EntityId id);
  [[nodiscard]] std::vector<const Entity*> collect_candidates(WorldPosition center, std::int32_t range_cm,
                                                              std::size_t count_max) const;

  Grid grid_;
  Tick tick_ = 0;
  /// A cell that becomes empty stays until the next tick begins.
  absl::node_hash_map<CellKey, StoredCell> cells_;
  absl::flat_hash_map<EntityId, StoredCell*> entity_cells_;
  absl::btree_set<std::pair<Tick, EntityId>> timers_;
  absl::flat_hash_map<EntityId, Tick> timer_ticks_;
  std::vector<StoredCell*> changed_cells_;
  std::vector<SessionId> relocated_avatars_;
};

}  // namespace twinrender
