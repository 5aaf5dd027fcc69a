#pragma once

#include <absl/functional/function_ref.h>

#include "logic/feed/viewed_cell.h"

namespace twinrender {

/// Some tiles of one crowded cell.
struct CellTiles {
  ViewedCell* cell = nullptr;
  TileMask tiles = 0;
};

using TileSet = absl::InlinedVector<CellTiles, 4>;

[[nodiscard]] bool has_entities(const TileSet& tile_set, std::size_t entity_count);

/// Returns the sizes that an avatar's disc can have, in ascending order. The last is the view range.
[[nodiscard]] std::vector<SquaredDistance> list_disc_sizes(const Grid& grid);

/// Bounds the distance of the entities nearest to one avatar, from the number of entities in each tile of crowded
/// cells. Entities in other cells are not counted, which can only raise the bound.
class CrowdInterest {
 public:
  /// Returns a cell of the avatar's neighborhood with its rows loaded, or null if it is not crowded.
  using CellLoader = absl::FunctionRef<ViewedCell*(CellKey)>;

  /// It calls load_cell only for the cells that a disc reaches.
  CrowdInterest(const Grid& grid, WorldPosition position, CellLoader load_cell);

  /// Returns the index of the least of disc_sizes whose enclosed tiles hold entity_count entities, or else the last.
  /// The search starts at start_index, on which the result does not depend. enclosed_tiles receives the tiles that
  /// prove the result, and is empty for the last size.
  [[nodiscard]] std::size_t find_disc(std::span<const SquaredDistance> disc_sizes, std::size_t start_index,
                                      std::size_t entity_count, TileSet& enclosed_tiles);
  /// Returns every tile with a point within distance.
  [[nodiscard]] TileSet list_reached_tiles(SquaredDistance distance) {
    return list_tiles(distance, TilePoint::nearest);
  }

 private:
  /// For each column or row of a cell's tiles, a squared distance along that axis.
  using AxisDistances = std::array<SquaredDistance, tiles_per_side>;
  enum class TilePoint : std::uint8_t { nearest, farthest };

  struct NearbyCell {
    CellKey key = 0;
    SquaredDistance distance = 0;  ///< A lower bound.
    std::optional<ViewedCell*> cell;
  };

  /// Returns the tiles whose point is within distance.
  [[nodiscard]] TileSet list_tiles(SquaredDistance distance, TilePoint point);
  [[nodiscard]] AxisDistances measure_axis(std::int32_t offset, TilePoint point) const;

  const Grid& grid_;
  WorldPosition position_;
  CellLoader load_cell_;
  absl::InlinedVector<NearbyCell, Grid::neighborhood_cell_count> cells_;
};

}  // namespace twinrender
