#pragma once

#include <sys/mman.h>

#include <algorithm>
#include <new>
#include <vector>

namespace twinrender {

inline constexpr std::size_t table_alignment = 64;  ///< A cache line.
inline constexpr std::size_t huge_page_size = 2U << 20U;

/// Aligns arrays to cache lines, and requests transparent huge pages for large ones. With 4 KiB pages, nearly every
/// random access to a city's tables also misses the TLB. See journal/logic-tier-speed.md.
template <typename Value>
struct HugePageAllocator {
  using value_type = Value;  // NOLINT(readability-identifier-naming): required of an allocator

  static Value* allocate(std::size_t count) {
    const std::size_t size = std::max(count * sizeof(Value), is_large(count) ? huge_page_size : 0);
    void* memory = ::operator new(size, get_alignment(count));
    if (is_large(count)) {
      madvise(memory, size, MADV_HUGEPAGE);
    }
    return static_cast<Value*>(memory);
  }
  static void deallocate(Value* values, std::size_t count) { ::operator delete(values, get_alignment(count)); }
  bool operator==(const HugePageAllocator&) const = default;

 private:
  static bool is_large(std::size_t count) { return count >= huge_page_size / sizeof(Value); }
  static std::align_val_t get_alignment(std::size_t count) {
    return std::align_val_t{is_large(count) ? huge_page_size : table_alignment};
  }
};

template <typename Value>
using HugePageVector = std::vector<Value, HugePageAllocator<Value>>;

}  // namespace twinrender
