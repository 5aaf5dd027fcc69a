#pragma once

#include "logic/state/id_table.h"
#include "world/grid.h"

namespace twinrender {

/// The ids of the entities in each cell. A change takes constant time, whatever the size of its cell, and a read sorts
/// the cell's changes. The const functions write nothing.
class CellIndex {
 public:
  /// id must not be in the cell.
  void add_entity(CellKey key, EntityId id) { queue_change({key, id, true}); }
  /// id must be in the cell.
  void remove_entity(CellKey key, EntityId id) { queue_change({key, id, false}); }
  /// Returns false only if the cell is empty.
  [[nodiscard]] bool may_have_entities(CellKey key) const;
  /// Returns them in ascending order.
  [[nodiscard]] std::vector<EntityId> list_entity_ids(CellKey key) const;

 private:
  struct Change {
    CellKey key = 0;
    EntityId id = 0;
    bool is_addition = false;
  };

  struct CellRecord {
    CellKey id = 0;
    /// The first sorted_count ascend. The cell holds those that occur an odd number of times.
    std::vector<EntityId> toggled_ids;
    std::uint32_t sorted_count = 0;
    std::uint32_t entity_count = 0;
  };

  void queue_change(const Change& change);
  void apply_changes();

  /// Only the cells that are not empty.
  IdTable<CellRecord> cells_;
  /// They wait for a full batch, whose cache misses overlap.
  std::vector<Change> changes_;
};

}  // namespace twinrender
