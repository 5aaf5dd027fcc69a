// Helpers for tests that run node programs on real sockets.
#pragma once

#include <unistd.h>

#include <functional>
#include <thread>

#include "daemon/cluster_config.h"
#include "protocol/errors.h"

namespace twinrender {

/// Each process has a loopback address of its own, so that concurrent tests can use the same ports.
inline NodeConfig make_node_config(int port) {
  const int id = getpid();
  const std::string host = fmt::format("127.{}.{}.{}", 64 + id / 65536, id / 256 % 256, id % 256);
  return {.address = fmt::format("{}:{}", host, port), .admin_address = fmt::format("{}:{}", host, port + 100)};
}

inline void wait_until(const std::function<bool()>& condition) {
  const TimePoint deadline = std::chrono::steady_clock::now() + 60s;
  while (!condition()) {
    check_invariant(std::chrono::steady_clock::now() < deadline, "the condition did not hold within 60 s");
    std::this_thread::sleep_for(20ms);
  }
}

}  // namespace twinrender
