#pragma once

#include "protocol/time.h"

namespace twinrender {

/// Only a program that links twinrender::heap defines it.
[[gnu::weak]] void map_huge_pages(std::size_t size, std::chrono::steady_clock::time_point deadline);

/// Gives the allocator size free bytes in resident huge pages, or as many as it can map before deadline. From then
/// on, the process returns other memory to the kernel that has been free for 10 s. It does nothing without
/// twinrender::heap.
inline void reserve_heap(std::size_t size, TimePoint deadline) {
  if (map_huge_pages != nullptr) {
    map_huge_pages(size, deadline);
  }
}

}  // namespace twinrender
