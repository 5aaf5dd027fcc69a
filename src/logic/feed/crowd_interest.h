#pragma once

#include "logic/feed/viewed_cell.h"

namespace twinrender {

/// The tiles that lie wholly within a disc.
class EnclosedTiles {
 public:
  /// counts must outlive this object.
  void add_tiles(const TileCounts& counts, TileMask tiles) { cells_.emplace_back(&counts, tiles); }
  /// Returns whether they now hold at least entity_count entities.
  [[nodiscard]] bool have_entities(std::size_t entity_count) const;

 private:
  absl::InlinedVector<std::pair<const TileCounts*, TileMask>, 2> cells_;
};

/// Bounds the distance of the entities nearest to one avatar, from the number of entities in each tile of crowded
/// cells. Entities in other cells are not counted, which can only raise the bound.
class CrowdInterest {
 public:
  /// entity_count includes the avatar.
  CrowdInterest(const Grid& grid, std::span<const CrowdedView> views, WorldPosition position, std::size_t entity_count);

  /// Returns a distance of at least distance_min within which entity_count entities lie, or else the view range.
  /// enclosed_tiles receives those that prove it.
  [[nodiscard]] SquaredDistance find_distance_bound(SquaredDistance distance_min, EnclosedTiles& enclosed_tiles) const;
  /// Adds every tile with a point within distance to its view's marked_tiles.
  void mark_tiles(SquaredDistance distance) const;

 private:
  /// For each column or row of a cell's tiles, a squared distance along that axis.
  using AxisDistances = std::array<SquaredDistance, tiles_per_side>;
  enum class TilePoint : std::uint8_t { nearest, farthest };

  /// A view within the view range, and the avatar's offset from the lower bounds of its cell.
  struct NearbyView {
    const CrowdedView* view = nullptr;
    SquaredDistance distance = 0;  ///< Of its nearest point.
    std::int32_t east = 0;
    std::int32_t north = 0;
  };

  /// Calls visit(view, tiles) for each view with tiles whose point is within distance.
  void visit_tiles(SquaredDistance distance, TilePoint point, const auto& visit) const;
  [[nodiscard]] AxisDistances measure_axis(std::int32_t offset, TilePoint point) const;

  const Grid& grid_;
  absl::InlinedVector<NearbyView, 25> views_;
  std::size_t entity_count_;
};

}  // namespace twinrender
