#pragma once

#include <array>

#include "twinrender/types.h"

namespace twinrender {

/// An avatar has the id of its session. Every other entity has game_entity_bit set.
using EntityId = std::uint64_t;
inline constexpr EntityId game_entity_bit = EntityId{1} << 63U;

struct WorldPosition {
  std::int32_t east_cm = 0;
  std::int32_t north_cm = 0;

  bool operator==(const WorldPosition&) const = default;
};

struct WorldVelocity {
  std::int16_t east_cm_per_s = 0;
  std::int16_t north_cm_per_s = 0;

  bool operator==(const WorldVelocity&) const = default;
};

/// The unit of logical state. The service reads only id and position.
struct Entity {
  EntityId id = 0;
  WorldPosition position;
  WorldVelocity velocity;
  std::uint32_t kind = 0;
  api::Tick position_tick = 0;  ///< When the entity was at position. A renderer extrapolates from it with velocity.
  std::array<std::uint8_t, 32> data{};

  bool operator==(const Entity&) const = default;
};

/// Each account has its own keys, and so has the owner 0.
using RecordKey = std::uint64_t;
inline constexpr std::size_t record_size_max = 4096;
inline constexpr std::size_t account_record_count_max = 64;

/// A record is state without a position, which lasts until the rules remove it. See docs/backend.md.
struct SceneRecord {
  RecordKey key = 0;
  ByteView data;
};

}  // namespace twinrender
