#include "logic/feed/crowd_interest.h"

namespace twinrender {

bool has_entities(const TileSet& tile_set, std::size_t entity_count) {
  std::size_t count = 0;
  for (const auto& [cell, mask] : tile_set) {
    const TileCounts& counts = cell->get_tile_counts();
    for (TileMask tiles = mask; tiles != 0; tiles &= tiles - 1) {
      count += counts[std::countr_zero(tiles)];
    }
  }
  return count >= entity_count;
}

std::vector<SquaredDistance> list_disc_sizes(const Grid& grid) {
  const SquaredDistance range = grid.square_distance(grid.get_view_range_cm());
  const SquaredDistance tile_area = grid.get_cell_area() / static_cast<int>(tiles_per_side * tiles_per_side);
  std::vector<SquaredDistance> sizes;
  for (SquaredDistance distance = tile_area + 1; distance < range; distance += distance / 3 + 1) {
    sizes.push_back(distance);
  }
  sizes.push_back(range);
  return sizes;
}

CrowdInterest::CrowdInterest(const Grid& grid, WorldPosition position, CellLoader load_cell)
    : grid_(grid), position_(position), load_cell_(load_cell) {
  grid.visit_neighborhood(position,
                          [this](CellKey key, SquaredDistance distance) { cells_.push_back({key, distance}); });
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

TileSet CrowdInterest::list_tiles(SquaredDistance distance, TilePoint point) {
  TileSet tile_set;
  for (NearbyCell& nearby : cells_) {
    if (nearby.distance > distance) {
      continue;
    }
    // The cell is in the avatar's neighborhood, so no sum of two distances overflows.
    const auto [east, north] = grid_.get_offset(nearby.key, position_);
    const AxisDistances columns = measure_axis(static_cast<std::int32_t>(east), point);
    const AxisDistances rows = measure_axis(static_cast<std::int32_t>(north), point);
    TileMask tiles = 0;
    for (std::size_t row = 0; row < tiles_per_side; ++row) {
      for (std::size_t column = 0; rows[row] <= distance && column < tiles_per_side; ++column) {
        tiles |= TileMask{rows[row] + columns[column] <= distance ? 1U : 0U} << (row * tiles_per_side + column);
      }
    }
    if (tiles == 0) {
      continue;
    }
    if (ViewedCell* cell = nearby.cell ? *nearby.cell : nearby.cell.emplace(load_cell_(nearby.key))) {
      tile_set.push_back({cell, tiles});
    }
  }
  return tile_set;
}

std::size_t CrowdInterest::find_disc(std::span<const SquaredDistance> disc_sizes, std::size_t start_index,
                                     std::size_t entity_count, TileSet& enclosed_tiles) {
  enclosed_tiles.clear();
  const auto try_disc = [&](std::size_t index) {
    if (index + 1 == disc_sizes.size()) {
      return true;
    }
    TileSet tile_set = list_tiles(disc_sizes[index], TilePoint::farthest);
    const bool is_sufficient = has_entities(tile_set, entity_count);
    if (is_sufficient) {
      enclosed_tiles = std::move(tile_set);
    }
    return is_sufficient;
  };
  std::size_t index = start_index;
  while (!try_disc(index)) {
    ++index;
  }
  if (index == start_index) {
    while (index > 0 && try_disc(index - 1)) {
      --index;
    }
  }
  return index;
}

}  // namespace twinrender
