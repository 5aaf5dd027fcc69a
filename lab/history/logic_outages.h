#pragma once

#include <span>
#include <vector>

#include "history/records.h"
#include "history/time_interval.h"

namespace twinrender {

/// Returns when too few voters were free of faults to commit, or a rejoin gate had to await further voters.
[[nodiscard]] std::vector<TimeInterval> list_logic_outages(std::span<const FaultRecord> faults,
                                                           std::size_t voter_count);

}  // namespace twinrender
