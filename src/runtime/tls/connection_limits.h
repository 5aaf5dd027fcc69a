#pragma once

#include <sys/resource.h>

#include <algorithm>
#include <cstddef>

namespace twinrender {

/// The shares of a logic node's descriptors that other hosts can occupy. Without a descriptor for its log, it exits.
struct ConnectionLimits {
  std::size_t handshake_count_max = 0;
  std::size_t edge_count_max = 0;
};

/// Derives them from RLIMIT_NOFILE.
[[nodiscard]] inline ConnectionLimits read_connection_limits() {
  // For the admin server's 256 connections, two connections per member, and files.
  constexpr std::size_t reserved_descriptor_count = 512;
  // Bounds the memory of their TLS sessions.
  constexpr std::size_t handshake_count_max = 4096;
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const std::size_t count = limit.rlim_cur - std::min<std::size_t>(reserved_descriptor_count, limit.rlim_cur / 4 * 3);
  const std::size_t handshake_count = std::min(count / 4, handshake_count_max);
  return {handshake_count, count - handshake_count};
}

}  // namespace twinrender
