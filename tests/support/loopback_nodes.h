// For tests that run node programs on real sockets.
#pragma once

#include <fmt/core.h>
#include <unistd.h>

#include "daemon/cluster_config.h"

namespace twinrender {

/// Each process has a loopback address of its own, so that concurrent tests can use the same ports.
inline NodeConfig make_node_config(int port) {
  const int id = getpid();
  const std::string host = fmt::format("127.{}.{}.{}", 64 + id / 65536, id / 256 % 256, id % 256);
  return {.address = fmt::format("{}:{}", host, port), .admin_address = fmt::format("{}:{}", host, port + 100)};
}

}  // namespace twinrender
