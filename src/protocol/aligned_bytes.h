#pragma once

#include <cstdint>
#include <new>
#include <vector>

namespace twinrender {

inline constexpr std::size_t cache_line_size = 64;

template <typename Value>
struct CacheLineAllocator {
  using value_type = Value;

  [[nodiscard]] Value* allocate(std::size_t count) {
    return static_cast<Value*>(::operator new(count * sizeof(Value), std::align_val_t{cache_line_size}));
  }
  void deallocate(Value* values, std::size_t /*count*/) {
    ::operator delete(values, std::align_val_t{cache_line_size});
  }
  bool operator==(const CacheLineAllocator&) const = default;
};

/// For SIMD loops: a 64-byte access to an unaligned buffer touches two cache lines.
using AlignedBytes = std::vector<std::uint8_t, CacheLineAllocator<std::uint8_t>>;

}  // namespace twinrender
