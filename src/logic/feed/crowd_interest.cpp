#include "logic/feed/crowd_interest.h"

#include <numeric>

namespace twinrender {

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

/// Calls visit(view, column distances, row distances) for each view whose cell has a point within distance. Such a
/// cell is in the avatar's neighborhood, so no sum of two distances overflows.
void CrowdInterest::visit_views(SquaredDistance distance, TilePoint point, const auto& visit) const {
  const std::int64_t cell_size = grid_.get_cell_size();
  const auto square_gap = [&](std::int64_t offset) {
    const std::int64_t gap = std::clamp<std::int64_t>(std::max(-offset, offset - cell_size + 1), 0, 3 * cell_size);
    return gap * gap;
  };
  for (const CrowdedView& view : views_) {
    const auto [east, north] = grid_.get_offset(view.cell_key, position_);
    if (square_gap(east) + square_gap(north) <= distance) {
      visit(view, measure_axis(static_cast<std::int32_t>(east), point),
            measure_axis(static_cast<std::int32_t>(north), point));
    }
  }
}

std::size_t CrowdInterest::count_enclosed_entities(SquaredDistance distance) const {
  std::uint32_t count = 0;
  visit_views(distance, TilePoint::farthest, [&](const CrowdedView& view, const auto& columns, const auto& rows) {
    for (std::size_t row = 0; row < tiles_per_side; ++row) {
      const SquaredDistance column_distance_max = distance - rows[row];
      if (column_distance_max >= 0) {
        count += std::transform_reduce(columns.begin(), columns.end(), &(*view.tile_counts)[row * tiles_per_side], 0U,
                                       std::plus{}, [=](SquaredDistance column, std::uint32_t tile_count) {
                                         return tile_count & (column <= column_distance_max ? ~0U : 0U);
                                       });
      }
    }
  });
  return count;
}

SquaredDistance CrowdInterest::find_distance_bound(SquaredDistance distance_min) const {
  const SquaredDistance range = grid_.square_distance(grid_.get_view_range_cm());
  const SquaredDistance tile_area = grid_.get_cell_area() / static_cast<int>(tiles_per_side * tiles_per_side);
  SquaredDistance distance = std::max(distance_min, tile_area + 1);
  while (distance < range && count_enclosed_entities(distance) < entity_count_) {
    distance += distance / 3 + 1;
  }
  return std::min(distance, range);
}

void CrowdInterest::mark_tiles(SquaredDistance distance) const {
  visit_views(distance, TilePoint::nearest, [&](const CrowdedView& view, const auto& columns, const auto& rows) {
    TileMask tiles = 0;
    for (std::size_t row = 0; row < tiles_per_side; ++row) {
      for (std::size_t column = 0; column < tiles_per_side; ++column) {
        tiles |= TileMask{rows[row] + columns[column] <= distance ? 1U : 0U} << (row * tiles_per_side + column);
      }
    }
    view.view->marked_tiles |= tiles;
  });
}

}  // namespace twinrender
