// Entities travel in messages and snapshots as the bytes of their struct, which has no padding.
#pragma once

#include <cstring>

#include "twinrender/game.h"

namespace twinrender {

inline ByteView view_entity_records(std::span<const Entity> entities) {
  return {reinterpret_cast<const std::uint8_t*>(entities.data()), entities.size_bytes()};
}

/// Calls visit(Entity&) for each entity. Returns false if records ends with a partial one.
[[nodiscard]] bool visit_entity_records(ByteView records, auto&& visit) {
  for (; records.size() >= sizeof(Entity); records = records.subspan(sizeof(Entity))) {
    Entity entity;
    std::memcpy(&entity, records.data(), sizeof entity);
    visit(entity);
  }
  return records.empty();
}

}  // namespace twinrender
