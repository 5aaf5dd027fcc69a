#pragma once

#include <absl/container/flat_hash_map.h>

#include "logic/state/id_table.h"
#include "world/grid.h"

namespace twinrender {

/// The ids of the entities in each cell. Changes wait for the next read or for a full batch, whose cache misses
/// overlap.
class CellIndex {
 public:
  /// id must not be in the cell.
  void add_entity(CellKey key, EntityId id) { queue_change({key, id, true}); }
  /// id must be in the cell.
  void remove_entity(CellKey key, EntityId id) { queue_change({key, id, false}); }
  /// Returns them in ascending order. The result is valid until the next change.
  [[nodiscard]] std::span<const EntityId> get_entity_ids(CellKey key);
  /// Afterwards get_entity_ids() writes nothing until the next change, so threads may call it concurrently.
  void flush_changes();

 private:
  struct Change {
    CellKey key = 0;
    EntityId id = 0;
    bool is_addition = false;
  };

  struct CellRecord {
    CellKey id = 0;
    std::vector<EntityId> entity_ids;
  };

  void queue_change(const Change& change);
  void apply_changes();
  void merge_toggled_ids(CellKey key);

  /// Only the cells that are not empty.
  IdTable<CellRecord> cells_;
  std::vector<Change> changes_;
  /// The ids that have entered or left each large cell since its last merge, once per change.
  absl::flat_hash_map<CellKey, std::vector<EntityId>> toggled_ids_;
};

}  // namespace twinrender
