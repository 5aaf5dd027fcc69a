#pragma once

#include <functional>
#include <thread>

#include "protocol/errors.h"
#include "protocol/time.h"

namespace twinrender {

/// Polls condition in real time. The timeout only ends a failing test, by an InvariantError.
inline void wait_until(const std::function<bool()>& condition, Duration timeout = 60s) {
  const TimePoint deadline = std::chrono::steady_clock::now() + timeout;
  while (!condition()) {
    check_invariant(std::chrono::steady_clock::now() < deadline, "the condition did not hold within {} s",
                    to_seconds(timeout));
    std::this_thread::sleep_for(20ms);
  }
}

}  // namespace twinrender
