#pragma once

#include <absl/functional/function_ref.h>

#include "logic/state/id_table.h"
#include "world/grid.h"

namespace twinrender {

/// A set of cells that can be searched by distance, in a time that does not depend on the empty space between them.
/// Each node covers 8x8 blocks of the level below, and exists only if one of them has a cell. The const functions write
/// nothing.
class OccupancyTree {
 public:
  /// Takes a cell, and lower bounds of its offsets from the center in cm. Returns the squared distance beyond which no
  /// further cell is needed.
  using CellVisitor =
      absl::FunctionRef<std::uint64_t(CellKey key, std::int64_t east_gap_cm, std::int64_t north_gap_cm)>;

  void insert_cell(CellKey key);
  /// Requires that the cell is present.
  void erase_cell(CellKey key);
  /// Visits the cells outside the neighborhood of center that may be within distance_max, nearest first. It treats
  /// added_keys, which must be absent and distinct, as present.
  void visit_distant_cells(const Grid& grid, WorldPosition center, std::uint64_t distance_max,
                           std::span<const CellKey> added_keys, CellVisitor visit) const;
  [[nodiscard]] bool has_cell(CellKey key) const;

 private:
  struct Node {
    std::uint64_t id = 0;
    std::uint64_t child_mask = 0;
  };

  IdTable<Node> nodes_;
};

}  // namespace twinrender
