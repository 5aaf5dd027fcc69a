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

  void put_entity(const Grid& grid, const Entity& entity) {
    const auto [index, is_found] = search_id(ids_, entity.id);
    if (is_found) {
      positions_[index] = grid.pack_position(entity.position);
      entities_[index] = entity;
    } else {
      ids_.insert(ids_.begin() + index, entity.id);
      positions_.insert(positions_.begin() + index, grid.pack_position(entity.position));
      entities_.insert(entities_.begin() + index, entity);
    }
  }

  void remove_entity(EntityId id) {
    if (const auto [index, is_found] = search_id(ids_, id); is_found) {
      ids_.erase(ids_.begin() + index);
      positions_.erase(positions_.begin() + index);
      entities_.erase(entities_.begin() + index);
    }
  }

 private:
  std::vector<Entity> entities_;
  std::vector<PackedPosition> positions_ = std::vector<PackedPosition>(position_padding_count);
  std::vector<EntityId> ids_;
};

}  // namespace twinrender
