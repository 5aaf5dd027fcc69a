#pragma once

#include <limits>

#include "history/records.h"
#include "history/time_interval.h"
#include "scenario/scenario.h"

namespace twinrender {

[[nodiscard]] inline bool has_action(const FaultRecord& fault, FaultAction action) {
  return fault.action == get_enum_name(fault_action_names, action);
}

[[nodiscard]] inline TimeInterval get_fault_interval(const FaultRecord& fault) {
  return {static_cast<double>(fault.start_us),
          fault.end_us ? static_cast<double>(*fault.end_us) : std::numeric_limits<double>::infinity()};
}

}  // namespace twinrender
