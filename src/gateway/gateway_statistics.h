#pragma once

#include <cstdint>

namespace twinrender {

struct GatewayStatistics {
  std::uint32_t connection_count = 0;
  /// The others are totals since the start.
  std::uint64_t opened_count = 0;
  /// Authentic connectivity checks and paths that a limit has refused.
  std::uint64_t refused_count = 0;
  std::uint64_t rejected_datagram_count = 0;
  std::uint64_t sent_byte_count = 0;
};

}  // namespace twinrender
