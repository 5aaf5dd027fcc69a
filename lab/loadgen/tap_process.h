#pragma once

#include "protocol/seeded_random.h"
#include "scenario/scenario.h"

namespace twinrender {

/// Returns the scenario time of the first tap after time_s, or infinity. Taps are a Poisson process whose rate is the
/// sum of the intervals that contain the time.
[[nodiscard]] double draw_next_tap_s(std::span<const TapInterval> intervals, double time_s, SeededRandom& random);

}  // namespace twinrender
