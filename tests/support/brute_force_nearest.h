#pragma once

#include <algorithm>
#include <cmath>

#include "twinrender/game.h"

namespace twinrender {

/// The reference for nearest-entity queries: up to count_max entities within range_cm, by distance and then by id.
inline std::vector<Entity> find_nearest_by_brute_force(std::vector<Entity> entities, WorldPosition center,
                                                       std::int32_t range_cm, std::size_t count_max) {
  const auto get_sort_key = [&](const Entity& entity) {
    const double east_cm = static_cast<double>(entity.position.east_cm) - center.east_cm;
    const double north_cm = static_cast<double>(entity.position.north_cm) - center.north_cm;
    return std::pair(east_cm * east_cm + north_cm * north_cm, entity.id);
  };
  std::erase_if(entities, [&](const Entity& entity) { return get_sort_key(entity).first > std::pow(range_cm, 2); });
  std::ranges::sort(entities, {}, get_sort_key);
  entities.resize(std::min(count_max, entities.size()));
  return entities;
}

inline std::vector<Entity> copy_entities(std::span<const Entity* const> pointers) {
  std::vector<Entity> entities;
  for (const Entity* entity : pointers) {
    entities.push_back(*entity);
  }
  return entities;
}

}  // namespace twinrender
