#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>

namespace twinrender {

/// A protocol's version rises only with a change that an appended field or message type cannot express.
using ProtocolVersion = std::uint16_t;

/// The versions of one protocol that a build speaks.
struct ProtocolVersions {
  ProtocolVersion min = 0;
  ProtocolVersion max = 0;

  /// Returns the highest version that both speak.
  [[nodiscard]] constexpr std::optional<ProtocolVersion> negotiate_version(ProtocolVersions peer) const {
    const ProtocolVersion version = std::min(max, peer.max);
    return version >= std::max(min, peer.min) ? std::optional(version) : std::nullopt;
  }
  [[nodiscard]] constexpr bool has_version(ProtocolVersion version) const { return version >= min && version <= max; }
  [[nodiscard]] std::string format_range() const {
    return min == max ? std::to_string(max) : std::to_string(min) + " to " + std::to_string(max);
  }

  static void visit_fields(auto& self, auto& visit) { visit(self.min, self.max); }
  static constexpr std::size_t fixed_field_count = 2;
};

}  // namespace twinrender
