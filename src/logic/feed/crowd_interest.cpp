#include "logic/feed/crowd_interest.h"

namespace twinrender {

bool EnclosedTiles::have_entities(std::size_t entity_count) const {
  std::size_t count = 0;
  for (const auto& [counts, mask] : cells_) {
    for (TileMask tiles = mask; tiles != 0; tiles &= tiles - 1) {
      count += (*counts)[std::countr_zero(tiles)];
    }
  }
  return count >= entity_count;
}

CrowdInterest::CrowdInterest(const Grid& grid, std::span<const CrowdedView> views, WorldPosition position,
                             std::size_t entity_count)
    : grid_(grid), entity_count_(entity_count) {
  const std::int64_t cell_size = grid_.get_cell_size();
  const auto square_gap = [&](std::int64_t offset) {
    const std::int64_t gap = std::clamp<std::int64_t>(std::max(-offset, offset - cell_size + 1), 0, 3 * cell_size);
    return gap * gap;
  };
  const SquaredDistance range = grid_.square_distance(grid_.get_view_range_cm());
  for (const CrowdedView& view : views) {
    const auto [east, north] = grid_.get_offset(view.cell_key, position);
    // Such a cell is in the avatar's neighborhood, so no sum of two distances overflows.
    if (const std::int64_t distance = square_gap(east) + square_gap(north); distance <= range) {
      views_.push_back({&view, static_cast<SquaredDistance>(distance), static_cast<std::int32_t>(east),
                        static_cast<std::int32_t>(north)});
    }
  }
}

/// offset is that of the avatar from the cell's lower bound.
CrowdInterest::AxisDistances CrowdInterest::measure_axis(std::int32_t offset, TilePoint point) const {
  constexpr auto tile_count = static_cast<std::int32_t>(tiles_per_side);
  AxisDistances distances{};
  for (std::int32_t index = 0; index < tile_count; ++index) {
    // The tile lies within these inclusive bounds.
    const std::int32_t lower = index * grid_.get_cell_size() / tile_count - offset;
    const std::int32_t upper = (index + 1) * grid_.get_cell_size() / tile_count - offset;
    const std::int32_t distance = point == TilePoint::nearest ? std::max({lower, -upper, 0}) : std::max(-lower, upper);
    distances[index] = distance * distance;
  }
  return distances;
}

void CrowdInterest::visit_tiles(SquaredDistance distance, TilePoint point, const auto& visit) const {
  for (const NearbyView& view : views_) {
    if (view.distance > distance) {
      continue;
    }
    const AxisDistances columns = measure_axis(view.east, point);
    const AxisDistances rows = measure_axis(view.north, point);
    TileMask tiles = 0;
    for (std::size_t row = 0; row < tiles_per_side; ++row) {
      for (std::size_t column = 0; rows[row] <= distance && column < tiles_per_side; ++column) {
        tiles |= TileMask{rows[row] + columns[column] <= distance ? 1U : 0U} << (row * tiles_per_side + column);
      }
    }
    if (tiles != 0) {
      visit(*view.view, tiles);
    }
  }
}

SquaredDistance CrowdInterest::find_distance_bound(SquaredDistance distance_min, EnclosedTiles& enclosed_tiles) const {
  const SquaredDistance range = grid_.square_distance(grid_.get_view_range_cm());
  const SquaredDistance tile_area = grid_.get_cell_area() / static_cast<int>(tiles_per_side * tiles_per_side);
  for (SquaredDistance distance = std::max(distance_min, tile_area + 1); distance < range;
       distance += distance / 3 + 1) {
    enclosed_tiles = {};
    visit_tiles(distance, TilePoint::farthest,
                [&](const CrowdedView& view, TileMask tiles) { enclosed_tiles.add_tiles(*view.tile_counts, tiles); });
    if (enclosed_tiles.have_entities(entity_count_)) {
      return distance;
    }
  }
  return range;
}

void CrowdInterest::mark_tiles(SquaredDistance distance) const {
  visit_tiles(distance, TilePoint::nearest,
              [](const CrowdedView& view, TileMask tiles) { view.view->marked_tiles |= tiles; });
}

}  // namespace twinrender
