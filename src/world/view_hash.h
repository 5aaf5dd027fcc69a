#pragma once

#include "twinrender/game.h"

namespace twinrender {

/// Returns a hash of the set, with the guarantees of state_hash.h. It is cheap enough for every frame.
[[nodiscard]] std::uint64_t hash_entities(std::span<const Entity* const> entities);

}  // namespace twinrender
