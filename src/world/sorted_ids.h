#pragma once

#include <cstdint>
#include <span>

namespace twinrender {

struct IdSearchResult {
  std::size_t index = 0;  ///< Of the id, or else of its insertion point.
  bool is_found = false;
};

/// Binary search in ascending ids. Unlike std::lower_bound, it has no unpredictable branch.
inline IdSearchResult search_id(std::span<const std::uint64_t> ids, std::uint64_t id) {
  if (ids.empty()) {
    return {};
  }
  std::size_t index = 0;
  for (std::size_t count = ids.size(); count > 1; count -= count / 2) {
    index = ids[index + count / 2] <= id ? index + count / 2 : index;
  }
  return {index + (ids[index] < id ? 1 : 0), ids[index] == id};
}

}  // namespace twinrender
