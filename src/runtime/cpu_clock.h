#pragma once

#include <ctime>
#include <optional>

#include "protocol/time.h"

namespace twinrender {

/// Returns the time of a CPU clock, or nothing if its process or thread has exited.
[[nodiscard]] inline std::optional<Duration> read_cpu_clock(clockid_t clock_id) {
  timespec time{};
  return clock_gettime(clock_id, &time) == 0 ? std::optional(time.tv_sec * 1s + time.tv_nsec * 1ns) : std::nullopt;
}

}  // namespace twinrender
