#pragma once

#include <span>

#include "client/playout/playout_controller.h"
#include "client/sites/probe_scheduler.h"

namespace twinrender {

/// Returns the presentation delay that destination requires.
[[nodiscard]] Duration get_required_delay(const LinkEstimate& link, const Candidate& destination);

/// Returns how much more presentation delay than destination the slowest healthy site within reach requires. A site
/// that needs more than latency_budget does not count. Every candidate must have a status.
[[nodiscard]] Duration get_reach_margin(const LinkEstimate& link, const Candidate& destination,
                                        std::span<const Candidate* const> candidates, Duration latency_budget);

}  // namespace twinrender
