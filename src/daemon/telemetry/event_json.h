#pragma once

#include <nlohmann/json.hpp>

#include "protocol/session_report.h"

namespace twinrender {

/// Returns the fields of the attempt or the freeze, and the ids as strings. Durations are seconds.
[[nodiscard]] nlohmann::json describe_event(const SessionEvent& event);
/// The same with unix_s. Requires a start_time since the Unix epoch.
[[nodiscard]] nlohmann::json describe_stored_event(const SessionEvent& event);

}  // namespace twinrender
