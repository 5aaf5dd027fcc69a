#pragma once

#include <algorithm>
#include <cstddef>
#include <span>

namespace twinrender {

/// Starts loading the beginning of values into the processor's caches.
template <typename Value>
void prefetch_values(std::span<const Value> values) {
  constexpr std::size_t cache_line_size = 64;
  constexpr std::size_t size_max = 3 * cache_line_size;
  const std::span<const std::byte> bytes = std::as_bytes(values).first(std::min(values.size_bytes(), size_max));
  for (std::size_t offset = 0; offset < bytes.size(); offset += cache_line_size) {
    __builtin_prefetch(&bytes[offset]);
  }
  if (!bytes.empty()) {
    __builtin_prefetch(&bytes.back());
  }
}

/// value may be null.
template <typename Value>
void prefetch_value(const Value* value) {
  prefetch_values(std::span(value, value != nullptr ? 1 : 0));
}

}  // namespace twinrender
