#pragma once

#include "logic/feed/viewed_cell.h"

namespace twinrender {

/// An edge's view of a cell with so many entities that the edge gets only some of its tiles.
struct CrowdedView {
  CellKey cell_key = 0;
  const TileCounts* tile_counts = nullptr;
  CellView* view = nullptr;
};

/// Bounds the distance of the entities nearest to one avatar, from the number of entities in each tile of crowded
/// cells. Entities in other cells are not counted, which can only raise the bound.
class CrowdInterest {
 public:
  /// entity_count includes the avatar.
  CrowdInterest(const Grid& grid, std::span<const CrowdedView> views, WorldPosition position, std::size_t entity_count)
      : grid_(grid), views_(views), position_(position), entity_count_(entity_count) {}

  /// Returns a distance of at least distance_min within which entity_count entities lie, or else the view range.
  [[nodiscard]] SquaredDistance find_distance_bound(SquaredDistance distance_min) const;
  /// Adds every tile with a point within distance to its view's marked_tiles.
  void mark_tiles(SquaredDistance distance) const;

 private:
  /// For each column or row of a cell's tiles, a squared distance along that axis.
  using AxisDistances = std::array<SquaredDistance, tiles_per_side>;
  enum class TilePoint : std::uint8_t { nearest, farthest };

  [[nodiscard]] std::size_t count_enclosed_entities(SquaredDistance distance) const;
  void visit_views(SquaredDistance distance, TilePoint point, const auto& visit) const;
  [[nodiscard]] AxisDistances measure_axis(std::int32_t offset, TilePoint point) const;

  const Grid& grid_;
  std::span<const CrowdedView> views_;
  WorldPosition position_;
  std::size_t entity_count_;
};

}  // namespace twinrender
