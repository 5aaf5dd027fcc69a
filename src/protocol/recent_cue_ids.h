#pragma once

#include <absl/container/flat_hash_set.h>

#include <vector>

namespace twinrender {

/// The last id_count_max distinct ids that were inserted.
class RecentCueIds {
 public:
  static constexpr std::size_t id_count_max = 4096;

  [[nodiscard]] bool contains(std::uint64_t id) const { return ids_.contains(id); }
  /// Returns false if id is present.
  bool try_insert(std::uint64_t id) {
    if (!ids_.insert(id).second) {
      return false;
    }
    if (ring_.size() < id_count_max) {
      ring_.push_back(id);
    } else {
      ids_.erase(std::exchange(ring_[oldest_index_], id));
      oldest_index_ = (oldest_index_ + 1) % id_count_max;
    }
    return true;
  }

 private:
  absl::flat_hash_set<std::uint64_t> ids_;
  std::vector<std::uint64_t> ring_;
  std::size_t oldest_index_ = 0;
};

}  // namespace twinrender
