#pragma once

#include <ctime>

#include "protocol/time.h"

namespace twinrender {

/// Returns the CPU time of cpu_clock's thread, by default the calling one.
[[nodiscard]] inline Duration read_cpu_clock(clockid_t cpu_clock = CLOCK_THREAD_CPUTIME_ID) {
  timespec cpu_time{};
  clock_gettime(cpu_clock, &cpu_time);
  return cpu_time.tv_sec * 1s + cpu_time.tv_nsec * 1ns;
}

}  // namespace twinrender
