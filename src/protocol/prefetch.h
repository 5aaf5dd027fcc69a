// Other sessions evict a session's state from the cache between two of its frames. Requesting all of it at once
// overlaps the misses that would otherwise occur one after another. See journal/edge-speed.md.
#pragma once

#include <span>

#include "protocol/aligned_bytes.h"

namespace twinrender {

template <typename Element>
[[gnu::always_inline]] inline void prefetch_span(std::span<Element> elements) {
  const auto bytes = std::as_bytes(elements);
  for (std::size_t offset = 0; offset < bytes.size(); offset += cache_line_size) {
    __builtin_prefetch(&bytes[offset]);
  }
}

/// Prefetches LineCount cache lines of bytes and removes them. A loop spreads a long span over its iterations this way,
/// whereas one burst would stall until most of it has arrived.
template <std::size_t LineCount>
[[gnu::always_inline]] inline void prefetch_front(std::span<const std::uint8_t>& bytes) {
  if (bytes.size() >= LineCount * cache_line_size) {
    prefetch_span(bytes.first(LineCount * cache_line_size));
    bytes = bytes.subspan(LineCount * cache_line_size);
  }
}

[[gnu::always_inline]] inline void prefetch_object(const auto& object) {
  prefetch_span(std::span(reinterpret_cast<const std::byte*>(&object), sizeof object));
}

}  // namespace twinrender
