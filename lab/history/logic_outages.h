#pragma once

#include <span>
#include <vector>

#include "history/records.h"
#include "history/time_interval.h"

namespace twinrender {

/// Returns when too few voters were free of faults to commit, or a rejoin gate had to await further voters. The faults
/// do not show in which order the gates were passed, so such a wait ends once the frames of players prove a commit.
[[nodiscard]] std::vector<TimeInterval> list_logic_outages(std::span<const FaultRecord> faults, std::size_t voter_count,
                                                           std::span<const PlayerSummary> players);

/// Returns when player displayed the first frame that needs a commit after outage, or deadline_us if that is earlier.
[[nodiscard]] double find_resume_time_us(const PlayerSummary& player, const TimeInterval& outage, double deadline_us);

}  // namespace twinrender
