// Hashes that are equal across processes, compilers and versions. They detect faults, and do not resist an attacker.
// Equal hashes are no proof of equal values, so compare the values or their SHA-256 where an answer depends on it.
#pragma once

#include <algorithm>
#include <cstring>

#include "twinrender/game.h"

namespace twinrender {

/// Returns a hash of the sequence (hash, word), by the SplitMix64 finalizer. It is a bijection in each argument.
constexpr std::uint64_t extend_hash(std::uint64_t hash, std::uint64_t word) {
  hash = (hash ^ word) + 0x9E3779B97F4A7C15U;
  hash = (hash ^ hash >> 30U) * 0xBF58476D1CE4E5B9U;
  hash = (hash ^ hash >> 27U) * 0x94D049BB133111EBU;
  return hash ^ hash >> 31U;
}

/// Short strings of different sizes collide, such as 01 and 02 00. Hash the size too unless it is fixed.
inline std::uint64_t hash_bytes(ByteView bytes) {
  std::uint64_t hash = bytes.size();
  for (std::size_t offset = 0; offset < bytes.size(); offset += sizeof hash) {
    std::uint64_t word = 0;
    std::memcpy(&word, &bytes[offset], std::min(sizeof word, bytes.size() - offset));
    hash = extend_hash(hash, word);
  }
  return hash;
}

/// The hash of a set of entities is the wrapping sum of these values, so it is incremental and independent of order.
inline std::uint64_t hash_entity(const Entity& entity) {
  static_assert(std::has_unique_object_representations_v<Entity>);
  return hash_bytes({reinterpret_cast<const std::uint8_t*>(&entity), sizeof entity});
}

/// Likewise for a set of records. It is symmetric in the key and a value of up to 8 bytes, so small records collide.
/// data_hash is hash_bytes() of the record's data.
constexpr std::uint64_t hash_record(RecordKey key, std::uint64_t data_hash) {
  return extend_hash(extend_hash(0, key), data_hash);
}

}  // namespace twinrender
