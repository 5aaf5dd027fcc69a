#pragma once

#include <algorithm>
#include <limits>

#include "protocol/errors.h"
#include "twinrender/game.h"

namespace twinrender {

/// A cell's column in the high half and its row in the low half, each in two's complement.
using CellKey = std::uint64_t;

/// The low 16 bits of each coordinate in grid units. Wrapping subtraction is exact within a neighborhood.
using PackedPosition = std::uint32_t;

/// In squared grid units.
using SquaredDistance = std::int32_t;

/// Divides the world into square cells of half the view range, so that everything in view range of a position lies in
/// its neighborhood: the 5x5 cells around it.
///
/// The grid unit is 1 cm for a view range of up to 218 m. Above that it is the smallest power of two that keeps every
/// offset within a neighborhood in 16 bits.
class Grid {
 public:
  static constexpr int neighborhood_radius = 2;
  static constexpr int neighborhood_width = 2 * neighborhood_radius + 1;
  static constexpr std::size_t neighborhood_cell_count = std::size_t{neighborhood_width} * neighborhood_width;

  explicit Grid(std::int32_t view_range_cm) : view_range_cm_(view_range_cm) {
    check_invariant(view_range_cm > 1, "view_range_cm={} must exceed 1", view_range_cm);
    while (count_range_units() > cell_size_max * neighborhood_radius) {
      ++unit_shift_;
    }
    cell_size_ = (count_range_units() + neighborhood_radius - 1) / neighborhood_radius;
  }

  [[nodiscard]] std::int32_t get_view_range_cm() const { return view_range_cm_; }
  /// In grid units.
  [[nodiscard]] std::int32_t get_cell_size() const { return cell_size_; }
  [[nodiscard]] SquaredDistance get_cell_area() const { return cell_size_ * cell_size_; }

  /// Requires 0 <= distance_cm <= get_view_range_cm().
  [[nodiscard]] SquaredDistance square_distance(std::int32_t distance_cm) const {
    return (distance_cm >> unit_shift_) * (distance_cm >> unit_shift_);
  }

  [[nodiscard]] CellKey get_cell_key(WorldPosition position) const {
    return make_key(split(position.east_cm).index, split(position.north_cm).index);
  }

  /// Returns how many grid units position lies east and north of the lower bounds of the cell of key.
  [[nodiscard]] std::pair<std::int64_t, std::int64_t> get_offset(CellKey key, WorldPosition position) const {
    const auto subtract_bound = [&](std::int32_t coordinate_cm, CellKey index) {
      return (coordinate_cm >> unit_shift_) - std::int64_t{static_cast<std::int32_t>(index)} * cell_size_;
    };
    return {subtract_bound(position.east_cm, key >> 32U), subtract_bound(position.north_cm, key)};
  }

  [[nodiscard]] PackedPosition pack_position(WorldPosition position) const {
    return static_cast<std::uint16_t>(position.east_cm >> unit_shift_) |
           static_cast<std::uint32_t>(position.north_cm >> unit_shift_) << 16U;
  }

  /// Calls visit(CellKey) for each cell of the neighborhood of center.
  static void visit_neighborhood(CellKey center, auto&& visit) {
    for (int column = -neighborhood_radius; column <= neighborhood_radius; ++column) {
      for (int row = -neighborhood_radius; row <= neighborhood_radius; ++row) {
        visit(make_key(static_cast<std::uint32_t>(center >> 32U) + column, static_cast<std::uint32_t>(center) + row));
      }
    }
  }

  /// Calls visit(CellKey, SquaredDistance) for each cell of the neighborhood of center, with a lower bound of the
  /// distance from center to the entities in the cell.
  void visit_neighborhood(WorldPosition center, auto&& visit) const {
    const Coordinate east = split(center.east_cm);
    const Coordinate north = split(center.north_cm);
    for (int column = -neighborhood_radius; column <= neighborhood_radius; ++column) {
      for (int row = -neighborhood_radius; row <= neighborhood_radius; ++row) {
        visit(make_key(east.index + column, north.index + row),
              square_gap(east.offset, column) + square_gap(north.offset, row));
      }
    }
  }

  /// Calls visit(CellKey, east_gap_cm, north_gap_cm) for each cell that is exactly radius columns or rows from the cell
  /// of center, and no more of either. The gaps are lower bounds of the offsets from center to a position in the cell.
  void visit_ring(WorldPosition center, int radius, auto&& visit) const {
    const Coordinate east = split(center.east_cm);
    const Coordinate north = split(center.north_cm);
    for (int column = -radius; column <= radius; ++column) {
      const int row_step = column == -radius || column == radius ? 1 : 2 * radius;
      for (int row = -radius; row <= radius; row += row_step) {
        visit(make_key(east.index + column, north.index + row), get_gap_cm(east.offset, column),
              get_gap_cm(north.offset, row));
      }
    }
  }

  /// Returns a lower bound of the distance from center to the cells of visit_ring().
  [[nodiscard]] std::int64_t get_ring_gap_cm(WorldPosition center, int radius) const {
    const std::int32_t east = split(center.east_cm).offset;
    const std::int32_t north = split(center.north_cm).offset;
    return std::min(
        {get_gap_cm(east, -radius), get_gap_cm(east, radius), get_gap_cm(north, -radius), get_gap_cm(north, radius)});
  }

 private:
  static constexpr std::int32_t cell_size_max = std::numeric_limits<std::int16_t>::max() / (neighborhood_radius + 1);

  struct Coordinate {
    std::uint32_t index = 0;
    std::int32_t offset = 0;  ///< From the cell's lower bound.
  };

  static CellKey make_key(std::uint32_t column, std::uint32_t row) { return CellKey{column} << 32U | row; }

  /// Returns the view range in grid units, rounded up.
  [[nodiscard]] std::int32_t count_range_units() const { return ((view_range_cm_ - 1) >> unit_shift_) + 1; }

  [[nodiscard]] Coordinate split(std::int32_t coordinate_cm) const {
    const std::int32_t units = coordinate_cm >> unit_shift_;
    const std::int32_t borrow = units % cell_size_ < 0 ? 1 : 0;
    return {static_cast<std::uint32_t>(units / cell_size_ - borrow), units % cell_size_ + borrow * cell_size_};
  }

  /// Returns a lower bound of the distance from any position within the grid unit at offset to the cell at cell_offset.
  [[nodiscard]] std::int64_t get_gap_cm(std::int32_t offset, std::int64_t cell_offset) const {
    return std::max<std::int64_t>({cell_offset * cell_size_ - offset - 1, offset - (cell_offset + 1) * cell_size_, 0})
           << unit_shift_;
  }

  [[nodiscard]] SquaredDistance square_gap(std::int32_t offset, int cell_offset) const {
    const std::int32_t gap = std::max({cell_offset * cell_size_ - offset, offset - (cell_offset + 1) * cell_size_, 0});
    return gap * gap;
  }

  std::int32_t view_range_cm_;
  int unit_shift_ = 0;
  std::int32_t cell_size_ = 0;
};

}  // namespace twinrender
