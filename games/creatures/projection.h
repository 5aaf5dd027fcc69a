#pragma once

#include "creatures/sprite_atlas.h"
#include "twinrender/game.h"

namespace twinrender::creatures {

using EntitySprites = std::array<Sprite, visible_entity_count_max>;

/// Returns the avatar's position at scene.tick plus the head offset.
[[nodiscard]] WorldPosition get_eye_position(const Scene& scene);

/// Returns the sprites of the entities in view, from far to near, whatever the order of scene.entities.
[[nodiscard]] std::span<const Sprite> project_entities(const Scene& scene, EntitySprites& storage);

}  // namespace twinrender::creatures
