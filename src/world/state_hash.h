// Hashes that are equal across processes, compilers and versions. They detect faults, and do not resist an attacker.
#pragma once

#include <bit>

#include "twinrender/game.h"

namespace twinrender {

/// Returns a hash of the sequence (hash, word), by the SplitMix64 finalizer. It is a bijection in each argument.
constexpr std::uint64_t extend_hash(std::uint64_t hash, std::uint64_t word) {
  hash = (hash ^ word) + 0x9E3779B97F4A7C15U;
  hash = (hash ^ hash >> 30U) * 0xBF58476D1CE4E5B9U;
  hash = (hash ^ hash >> 27U) * 0x94D049BB133111EBU;
  return hash ^ hash >> 31U;
}

/// The hash of a set of entities is the wrapping sum of these values, so it is incremental and independent of order.
inline std::uint64_t hash_entity(const Entity& entity) {
  static_assert(std::has_unique_object_representations_v<Entity>);
  std::uint64_t hash = 0;
  for (const std::uint64_t word : std::bit_cast<std::array<std::uint64_t, sizeof(Entity) / 8>>(entity)) {
    hash = extend_hash(hash, word);
  }
  return hash;
}

}  // namespace twinrender
