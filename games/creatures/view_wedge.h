#pragma once

#include "creatures/camera.h"
#include "creatures/entities.h"

namespace twinrender::creatures {

/// An entity that is further ahead is not drawn.
inline constexpr int distance_max_cm = 30'000;

/// The entities in a wedge slightly wider than the view.
struct ViewWedge {
  std::uint64_t entity_mask;  ///< Bit i stands for Scene::entities[i].
  /// Each of those entities' offset from the eye, by the same index.
  std::array<std::int32_t, visible_entity_count_max> east_cm;
  std::array<std::int32_t, visible_entity_count_max> north_cm;
};

/// Considers the first visible_entity_count_max entities, at their extrapolated positions.
void select_view_wedge(const Scene& scene, WorldPosition eye, ViewWedge& wedge);

}  // namespace twinrender::creatures
