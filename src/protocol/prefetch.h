// Other sessions evict a session's state from the cache between two of its frames. Requesting all of it at once
// overlaps the misses that would otherwise occur one after another. See journal/edge-speed.md.
#pragma once

#include <algorithm>
#include <span>

#include "protocol/aligned_bytes.h"

namespace twinrender {

/// A processor drops most prefetches of a longer burst.
inline constexpr std::size_t prefetch_line_count_max = 24;

/// Loads elements into the cache, which waits for them. No other thread may write to them.
template <typename Element>
[[gnu::always_inline]] inline void preload_span(std::span<Element> elements) {
  const auto* bytes = reinterpret_cast<const volatile char*>(elements.data());
  for (std::size_t offset = 0; offset < elements.size_bytes(); offset += cache_line_size) {
    static_cast<void>(bytes[offset]);
  }
}

/// Starts the address translation of each page of elements. In a virtual machine one takes longer than a cache miss,
/// and only those overlap that start together.
template <typename Element>
[[gnu::always_inline]] inline void prefetch_pages(std::span<Element> elements) {
  constexpr std::size_t page_size = 4096;
  const auto bytes = std::as_bytes(elements).first(std::min(elements.size_bytes(), 8 * page_size));
  for (std::size_t offset = 0; offset < bytes.size(); offset += page_size) {
    __builtin_prefetch(&bytes[offset]);
  }
  if (!bytes.empty()) {
    __builtin_prefetch(&bytes.back());
  }
}

/// Prefetches a short span, and preloads a long one.
template <typename Element>
[[gnu::always_inline]] inline void prefetch_span(std::span<Element> elements) {
  const auto bytes = std::as_bytes(elements);
  if (bytes.size() > prefetch_line_count_max * cache_line_size) {
    preload_span(bytes);
    return;
  }
  for (std::size_t offset = 0; offset < bytes.size(); offset += cache_line_size) {
    __builtin_prefetch(&bytes[offset]);
  }
}

/// Prefetches the first LineCount cache lines of bytes and removes them. Calls between the steps of a computation
/// fetch a long span without waiting for it, at up to one line per 10 ns.
template <std::size_t LineCount = prefetch_line_count_max>
[[gnu::always_inline]] inline void prefetch_front(std::span<const std::uint8_t>& bytes) {
  static_assert(LineCount <= prefetch_line_count_max);
  if (bytes.size() >= LineCount * cache_line_size) {
    prefetch_span(bytes.first(LineCount * cache_line_size));
    bytes = bytes.subspan(LineCount * cache_line_size);
  }
}

[[gnu::always_inline]] inline void prefetch_object(const auto& object) {
  prefetch_span(std::span(reinterpret_cast<const std::byte*>(&object), sizeof object));
  // An object that is not aligned ends in one more line.
  __builtin_prefetch(reinterpret_cast<const std::byte*>(&object) + sizeof object - 1);
}

}  // namespace twinrender
