#pragma once

#include <chrono>
#include <ctime>
#include <optional>

namespace twinrender {

/// Returns the time of a CPU clock, or nothing if its process or thread has exited.
[[nodiscard]] inline std::optional<std::chrono::nanoseconds> read_cpu_clock(clockid_t clock_id) {
  timespec time{};
  return clock_gettime(clock_id, &time) == 0
             ? std::optional(std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec))
             : std::nullopt;
}

}  // namespace twinrender
