#pragma once

#include "logic/state/occupancy_tree.h"

namespace twinrender {

/// The ids of the entities in each cell. A change takes constant time, whatever the size of its cell, and a read sorts
/// the cell's changes. The const functions write nothing.
class CellIndex {
 public:
  /// id must not be in the cell.
  void add_entity(CellKey key, EntityId id) { queue_change({key, id, true}); }
  /// id must be in the cell.
  void remove_entity(CellKey key, EntityId id) { queue_change({key, id, false}); }
  [[nodiscard]] std::size_t count_entities(CellKey key) const;
  /// Returns them in ascending order.
  [[nodiscard]] std::vector<EntityId> list_entity_ids(CellKey key) const;
  /// See OccupancyTree. It visits every cell that is not empty or is among added_keys, and may visit empty ones.
  void visit_distant_cells(const Grid& grid, WorldPosition center, std::uint64_t distance_max,
                           std::vector<CellKey> added_keys, OccupancyTree::CellVisitor visit) const;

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
  OccupancyTree occupancy_;  ///< Of cells_.
  /// They wait for a full batch, whose cache misses overlap.
  std::vector<Change> changes_;
};

}  // namespace twinrender
