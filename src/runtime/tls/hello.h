#pragma once

#include "protocol/protocol_versions.h"
#include "protocol/wire.h"

namespace twinrender {

/// The first frame in each direction of a connection.
struct Hello {
  /// The sender's highest. It has this position in every version, since the other fields depend on it.
  std::uint32_t protocol_version = 0;
  ProtocolVersion protocol_version_min = 0;
  std::uint64_t node_id = 0;
  std::string cluster_name;
  std::uint64_t process_id = 0;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.protocol_version, self.protocol_version_min, self.node_id, self.cluster_name, self.process_id);
  }
  static constexpr std::size_t fixed_field_count = 1;
};
template <>
inline constexpr Encoding message_encoding<Hello> = Encoding::tagged;

}  // namespace twinrender
