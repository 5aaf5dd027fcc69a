#pragma once

#include <cstdint>

namespace twinrender {

/// Names one look of the game. See GameProfile::content_version_max.
using ContentVersion = std::uint32_t;

/// The versions that an edge's build can render. The default range is empty.
struct ContentVersions {
  ContentVersion min = 0;
  ContentVersion max = 0;

  [[nodiscard]] bool contains(ContentVersion version) const { return version != 0 && min <= version && version <= max; }

  bool operator==(const ContentVersions&) const = default;
  static void visit_fields(auto& self, auto& visit) { visit(self.min, self.max); }
};

}  // namespace twinrender
