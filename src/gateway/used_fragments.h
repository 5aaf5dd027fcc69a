#pragma once

#include <absl/container/flat_hash_set.h>

#include <string_view>

namespace twinrender {

/// Remembers the hashes of the username fragments that have opened a connection: at least the last generation_size.
class UsedFragments {
 public:
  static constexpr std::size_t generation_size = 65'536;

  [[nodiscard]] bool contains(std::string_view fragment) const {
    const std::size_t hash = absl::HashOf(fragment);
    return current_.contains(hash) || previous_.contains(hash);
  }

  void insert(std::string_view fragment) {
    if (current_.size() == generation_size) {
      previous_.swap(current_);
      current_.clear();
    }
    current_.insert(absl::HashOf(fragment));
  }

 private:
  absl::flat_hash_set<std::size_t> current_;
  absl::flat_hash_set<std::size_t> previous_;
};

}  // namespace twinrender
