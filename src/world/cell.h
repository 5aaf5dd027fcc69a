#pragma once

#include "world/grid.h"
#include "world/sorted_ids.h"

namespace twinrender {

/// The entities of one grid cell in ascending id order, with their ids and positions in separate arrays.
class Cell {
 public:
  /// This many positions past the last are readable, for whole-vector loads.
  static constexpr std::size_t position_padding_count = 16;

  [[nodiscard]] std::span<const Entity> get_entities() const { return entities_; }
  [[nodiscard]] const PackedPosition* get_positions() const { return positions_.data(); }

  [[nodiscard]] const Entity* find_entity(EntityId id) const {
    const auto [index, is_found] = search_id(ids_, id);
    return is_found ? &entities_[index] : nullptr;
  }

  void reserve_entities(std::size_t count) {
    ids_.reserve(count);
    positions_.reserve(count + position_padding_count);
    entities_.reserve(count);
  }

  /// Appends count entities of source from first_index on. Their ids must exceed those of this cell.
  void append_entities(const Cell& source, std::size_t first_index, std::size_t count) {
    const auto insert_range = [&](auto& target, const auto& values) {
      const auto first = values.begin() + first_index;
      target.insert(target.begin() + entities_.size(), first, first + count);
    };
    insert_range(ids_, source.ids_);
    insert_range(positions_, source.positions_);
    insert_range(entities_, source.entities_);
  }

  /// entity.id must exceed the ids of this cell.
  void append_entity(const Grid& grid, const Entity& entity) { insert_entity(entities_.size(), grid, entity); }

 private:
  void insert_entity(std::size_t index, const Grid& grid, const Entity& entity) {
    ids_.insert(ids_.begin() + index, entity.id);
    positions_.insert(positions_.begin() + index, grid.pack_position(entity.position));
    entities_.insert(entities_.begin() + index, entity);
  }

  std::vector<Entity> entities_;
  std::vector<PackedPosition> positions_ = std::vector<PackedPosition>(position_padding_count);
  std::vector<EntityId> ids_;
};

}  // namespace twinrender
