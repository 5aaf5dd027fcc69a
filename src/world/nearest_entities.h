#pragma once

#include "world/cell.h"

namespace twinrender {

/// Selects the entities nearest to a position from the cells of its neighborhood, with ties broken by id.
class NearestEntityQuery {
 public:
  struct Source {
    const Entity* entities;
    const PackedPosition* positions;
    std::int32_t entity_count;
    SquaredDistance distance_min;
  };

  /// Requires 0 <= range_cm <= grid.get_view_range_cm().
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-member-init): only the first source_count_ sources are read.
  NearestEntityQuery(const Grid& grid, WorldPosition center, std::int32_t range_cm, std::size_t count_max)
      : center_(grid.pack_position(center)),
        range_(grid.square_distance(range_cm)),
        cell_area_(grid.get_cell_area()),
        count_max_(count_max) {}

  [[nodiscard]] bool is_in_range(SquaredDistance distance) const { return distance <= range_; }

  /// Takes each cell of the neighborhood at most once. distance_min comes from Grid::visit_neighborhood.
  void add_source(const Source& source) { sources_[source_count_++] = source; }

  static Source make_source(const Cell& cell, SquaredDistance distance_min) {
    return {cell.get_entities().data(), cell.get_positions(), static_cast<std::int32_t>(cell.get_entities().size()),
            distance_min};
  }

  /// Leaves the entity at entity_index of the last added source out of the result.
  void exclude_entity(std::size_t entity_index) {
    excluded_reference_ = static_cast<std::int32_t>((source_count_ - 1) << entity_index_bit_count | entity_index);
  }

  /// Replaces entities with the result, in unspecified order. Returns the distance_hint for a similar query. The hint
  /// affects only speed; 0 means none.
  SquaredDistance select(SquaredDistance distance_hint, std::vector<const Entity*>& entities) const;

  /// A reference to an entity is the index of its source, followed by this many bits of its index in the source.
  static constexpr unsigned entity_index_bit_count = 26;

 private:
  [[nodiscard]] std::span<const Source> get_sources() const { return {sources_.data(), source_count_}; }
  [[nodiscard]] const Entity* resolve_reference(std::int32_t reference) const;
  [[nodiscard]] SquaredDistance estimate_distance() const;
  void sort_ties(std::span<std::int32_t> references, std::size_t required_count) const;

  PackedPosition center_;
  SquaredDistance range_;
  SquaredDistance cell_area_;
  std::size_t count_max_;
  std::int32_t excluded_reference_ = -1;
  std::size_t source_count_ = 0;
  std::array<Source, Grid::neighborhood_cell_count> sources_;
};

}  // namespace twinrender
