#pragma once

#include <absl/container/btree_map.h>

#include "logic/state/cell_index.h"
#include "logic/state/nearest_index.h"
#include "logic/state/snapshot_table.h"
#include "protocol/wire.h"

namespace twinrender {

[[nodiscard]] inline bool is_avatar(EntityId id) {
  return (id & game_entity_bit) == 0;
}

/// An entity changed in a cell, entered it or left it.
struct EntityChange {
  CellKey cell_key = 0;
  EntityId id = 0;
  /// One bit for each byte of the entity that may have changed.
  std::uint64_t changed_bytes = ~std::uint64_t{0};
};

/// What follows from replacing one value of an entity by another.
struct EntityUpdate {
  std::uint64_t hash_difference = 0;
  std::uint64_t changed_bytes = 0;
  CellKey previous_key = 0;
  CellKey next_key = 0;
};

/// The game's entities and timers on a logic node, with a record of the current tick's changes. The functions that
/// World also has behave as documented there.
class EntityStore {
 public:
  explicit EntityStore(std::int32_t view_range_cm) : grid_(view_range_cm) {}

  [[nodiscard]] api::Tick get_tick() const { return tick_; }
  [[nodiscard]] const Entity* find_entity(EntityId id) const { return entities_.find(id); }
  [[nodiscard]] std::vector<const Entity*> find_nearest(WorldPosition center, std::int32_t range_cm,
                                                        std::size_t count_max) const;
  [[nodiscard]] std::vector<NearbyEntity> find_nearest_at_tick_start(const NearestQuery& query) const;
  /// As find_nearest(), without reading the entities of the result. Returns the number of entities that it has
  /// examined.
  std::size_t collect_nearest(const NearestQuery& query, std::vector<NearbyEntity>& result) const;
  /// Makes all const functions thread-safe until the next change.
  void prepare_concurrent_reads() const;
  /// Returns false, without an effect, for an avatar that has no session.
  bool put_entity(const Entity& entity);
  /// Also cancels the entity's timer.
  void remove_entity(EntityId id);
  void set_timer(EntityId id, api::Tick tick);

  /// Discards the record of the previous tick's changes.
  void begin_tick(Tick tick);
  /// Makes find_nearest_at_tick_start() read the current state. pool, if any, updates the indexes of the queries.
  void discard_moves(TaskPool* pool = nullptr);
  /// Unlike begin_tick(), it keeps the record of the changes.
  void set_tick(Tick tick) { tick_ = tick; }
  /// Removes and returns the earliest timer that is due, with ties broken by id.
  [[nodiscard]] std::optional<EntityId> take_due_timer();
  /// Visits every timer, as log format 8 requires for its hash.
  void postpone_timers(TickCount tick_count);
  /// Each timer is due this many ticks after its stored tick, so a larger offset postpones all in constant time. The
  /// owner saves it.
  [[nodiscard]] TickCount get_timer_offset() const { return timer_offset_; }
  void set_timer_offset(TickCount offset) { timer_offset_ = offset; }
  /// Unlike put_entity() and remove_entity(), these two also apply to avatars.
  void store_entity(Entity entity);
  void erase_entity(EntityId id);

  /// These two divide store_entity() for an existing entity, so that another thread can do most of its work. The entity
  /// must equal previous at the commit. index_hint is an earlier result of get_record_index().
  [[nodiscard]] EntityUpdate prepare_update(const Entity& previous, const Entity& next) const;
  void commit_update(const Entity& next, const EntityUpdate& update, std::uint32_t index_hint);
  /// Requires that the entity exists. Erasing another entity can change the result.
  [[nodiscard]] std::uint32_t get_record_index(EntityId id) const { return entities_.get_index(id); }
  [[nodiscard]] std::optional<std::uint32_t> find_record_index(EntityId id, std::uint32_t index_hint) const {
    return index_hint < get_entity_count() && get_record(index_hint).id == id ? index_hint : entities_.find_index(id);
  }
  [[nodiscard]] const Entity& get_record(std::uint32_t index) const { return entities_.get_records()[index]; }
  /// Prepares get_changes() for change_count more.
  void reserve_changes(std::size_t change_count) { changes_.reserve(changes_.size() + change_count); }
  void prefetch_record(std::uint32_t index_hint) const {
    if (index_hint < get_entity_count()) {
      __builtin_prefetch(&entities_.get_records()[index_hint], 1);
    }
  }
  /// Starts loading the slots that an insertion or erasure of the entity and its timer will use.
  void prefetch_slots(EntityId id) const {
    entities_.prefetch_slot(id);
    timers_.prefetch_slot(id);
  }

  /// Records the changes until commit_transaction() keeps them or roll_back_transaction() undoes them.
  void begin_transaction() { is_in_transaction_ = true; }
  void commit_transaction();
  void roll_back_transaction();

  void prefetch_entities(const std::ranges::range auto& ids) const { entities_.prefetch_records(ids); }
  [[nodiscard]] const Grid& get_grid() const { return grid_; }
  [[nodiscard]] std::size_t get_entity_count() const { return entities_.get_records().size(); }
  [[nodiscard]] std::size_t get_timer_count() const { return timers_.get_records().size(); }
  /// Returns every id in ascending order.
  [[nodiscard]] std::vector<EntityId> list_entity_ids() const;
  /// Returns the hash of all entities and timers. It does not depend on the order of the changes that led to them.
  [[nodiscard]] std::uint64_t get_hash() const { return hash_ + timer_offset_; }
  /// Returns them in ascending order.
  [[nodiscard]] std::vector<EntityId> list_cell_entity_ids(CellKey key) const {
    return cell_index_.list_entity_ids(key);
  }
  [[nodiscard]] const CellIndex& get_cell_index() const { return cell_index_; }
  /// Requires that the entity exists.
  [[nodiscard]] CellKey get_cell_key(EntityId id) const { return grid_.get_cell_key(find_entity(id)->position); }
  /// Returns the current tick's changes, with repeats.
  [[nodiscard]] std::span<const EntityChange> get_changes() const { return changes_; }
  /// Returns the moves since begin_tick() or discard_moves(), in their order.
  [[nodiscard]] std::span<const EntityMove> get_moves() const { return moves_; }
  /// Returns the avatars that moved to another cell in the current tick, with repeats.
  [[nodiscard]] std::span<const SessionId> get_relocated_avatars() const { return relocated_avatars_; }

  /// The bytes depend only on the sequence of changes.
  void save(WireWriter& writer) const;
  /// See SnapshotTable.
  void start_snapshot();
  bool append_snapshot_part(Bytes& output) {
    return entities_.append_snapshot_part(output) && timers_.append_snapshot_part(output);
  }
  [[nodiscard]] bool load_part(WireReader& reader);
  [[nodiscard]] std::size_t estimate_snapshot_size() const {
    return entities_.estimate_snapshot_size() + timers_.estimate_snapshot_size();
  }

 private:
  struct Timer {
    EntityId id = 0;
    Tick tick = 0;  ///< Without timer_offset_.
  };

  /// The value before a change, which is absent before a creation.
  template <typename Value>
  using UndoLog = std::vector<std::pair<EntityId, std::optional<Value>>>;

  template <typename Value>
  void record_undo(UndoLog<Value>& log, EntityId id, const Value* previous) const {
    if (is_in_transaction_) {
      log.emplace_back(id, previous != nullptr ? std::optional(*previous) : std::nullopt);
    }
  }
  void update_record(Entity& stored, const Entity& next, const EntityUpdate& update);
  void erase_record(EntityId id);
  void remove_from_cell(CellKey key, EntityId id);
  void store_timer(Timer timer);
  /// Removes a timer of timers_ from timer_queue_, unless collect_due_timers() has taken it.
  void dequeue_timer(Timer timer, std::uint32_t queue_index);
  [[nodiscard]] bool is_timer_set(Timer timer) const;
  void collect_due_timers();
  void cancel_timer(EntityId id);

  Grid grid_;
  Tick tick_ = 0;
  std::uint64_t hash_ = 0;
  SnapshotTable<Entity> entities_;
  CellIndex cell_index_;
  mutable NearestIndex current_index_;
  mutable NearestIndex tick_start_index_;
  std::vector<EntityMove> moves_;
  SnapshotTable<Timer> timers_;
  TickCount timer_offset_ = 0;
  /// The ids of each tick's timers, in any order.
  absl::btree_map<Tick, std::vector<EntityId>> timer_queue_;
  /// For each record of timers_, its index among the ids of its tick.
  ChunkedVector<std::uint32_t> queue_indexes_;
  /// What collect_due_timers() has taken from timer_queue_, in descending order of tick and id.
  std::vector<Timer> due_timers_;
  std::vector<EntityChange> changes_;
  std::vector<SessionId> relocated_avatars_;
  bool is_in_transaction_ = false;
  UndoLog<Entity> entity_undo_log_;
  UndoLog<Timer> timer_undo_log_;
};

}  // namespace twinrender
