#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <mutex>

#include "world/grid.h"

namespace twinrender {

class EntityStore;
class TaskPool;

/// An entity was created or erased, or its position or kind changed.
struct EntityMove {
  NearbyEntity previous;  ///< Valid if has_previous, like previous_key.
  NearbyEntity next;      ///< Valid if has_next, like next_key.
  CellKey previous_key = 0;
  CellKey next_key = 0;
  bool has_previous = false;
  bool has_next = false;
};

struct NearestQuery {
  WorldPosition center;
  std::int32_t range_cm = 0;
  std::size_t count_max = 0;
};

[[nodiscard]] inline NearbyEntity describe_entity(const Entity& entity) {
  return {entity.id, entity.position, entity.kind};
}

/// Saturates above the square of every valid range.
[[nodiscard]] inline std::uint64_t compute_squared_distance(WorldPosition first, WorldPosition second) {
  const auto square_offset = [](std::int64_t offset_cm) {
    const std::uint64_t magnitude = std::min(std::abs(offset_cm), std::int64_t{1} << 31U);
    return magnitude * magnitude;
  };
  return square_offset(std::int64_t{first.east_cm} - second.east_cm) +
         square_offset(std::int64_t{first.north_cm} - second.north_cm);
}

/// Answers nearest-neighbor queries about a store's entities as they were after a prefix of EntityStore::get_moves().
///
/// It holds only the cells that queries have read, each sorted from west to east. In a cell of n entities, a query for
/// k of them examines about sqrt(n * k). Every call takes the same store.
class NearestIndex {
 public:
  /// Extends the prefix to all of the store's moves. It writes nothing if there is no new move. pool may be null.
  void apply_moves(const EntityStore& store, TaskPool* pool = nullptr);
  /// Applies the store's moves, which the store then discards.
  void finish_moves(const EntityStore& store, TaskPool* pool);
  /// Replaces result with that of World::find_nearest(). Returns the number of entities that it has examined. It
  /// is thread-safe while the store does not change.
  std::size_t find_nearest(const EntityStore& store, const NearestQuery& query, std::vector<NearbyEntity>& result);

 private:
  struct SortedCell {
    std::vector<NearbyEntity> entities;  ///< By east_cm, north_cm and id. Empty only while it is dropped.
    std::uint64_t batch_number = 0;
    std::size_t shifted_count = 0;  ///< The entities that the moves of batch_number have shifted.
  };

  /// The move of an entity from previous to next within one cell. Either may be null.
  struct CellEdit {
    CellKey key = 0;
    const NearbyEntity* previous = nullptr;
    const NearbyEntity* next = nullptr;
  };

  struct Shard {
    std::vector<CellEdit> edits;
    std::vector<CellKey> dropped_keys;
  };

  /// Calls for different shards may run concurrently. It empties the cells that it drops.
  void apply_edits(const Grid& grid, Shard& shard);
  /// Returns false if the cell has become empty, or is cheaper to load again.
  [[nodiscard]] bool try_edit_cell(const Grid& grid, const CellEdit& edit, SortedCell& cell) const;
  /// As find_nearest(), for a valid query.
  std::size_t search_rings(const EntityStore& store, const NearestQuery& query, std::vector<NearbyEntity>& result);
  /// Concurrent calls wait for the first.
  void record_later_moves(const EntityStore& store);
  /// The result is valid until the next apply_moves() or finish_moves().
  [[nodiscard]] std::span<const NearbyEntity> load_cell(const EntityStore& store, CellKey key);
  void merge_loaded_cells();

  absl::flat_hash_map<CellKey, SortedCell> cells_;
  /// The cells that queries have loaded since the last moves, which leaves cells_ read-only for them.
  absl::flat_hash_map<CellKey, SortedCell> loaded_cells_;
  std::unique_ptr<std::mutex> loaded_cells_mutex_ = std::make_unique<std::mutex>();
  std::vector<Shard> shards_;
  std::uint64_t batch_number_ = 0;  ///< Counts the calls that have applied moves.
  std::size_t applied_move_count_ = 0;
  /// The moves after the prefix, up to recorded_move_count_: their entities, and where these were before.
  std::size_t recorded_move_count_ = 0;
  absl::flat_hash_set<EntityId> later_moved_ids_;
  absl::flat_hash_map<CellKey, std::vector<NearbyEntity>> later_moved_entities_;
  std::vector<CellKey> later_emptied_keys_;  ///< Includes the cells that those moves have left empty.
};

}  // namespace twinrender
