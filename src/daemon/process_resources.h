#pragma once

#include "daemon/event_log.h"

namespace twinrender {

/// Applies to the calling thread, not to threads that it starts. Priority 0 changes nothing. A failure is logged.
void set_realtime_priority(int priority, EventLog& log);
/// The usual soft limit of 1,024 is too low for one connection per edge.
void raise_descriptor_limit();
/// Counts the cores in this process's affinity mask.
[[nodiscard]] std::size_t count_available_cores();
/// Returns the user and system time of this process.
[[nodiscard]] double get_cpu_seconds();

}  // namespace twinrender
