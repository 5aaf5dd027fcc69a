#pragma once

#include "protocol/seeded_random.h"
#include "scenario/scenario.h"

namespace twinrender {

struct StolenSlice {
  double start_s = 0;
  double end_s = 0;
};

/// Draws the slices of one HostSlowdown. They depend only on the scenario, so the runner and the simulator agree.
class StolenSlices {
 public:
  /// slowdown_index is an index into Scenario::host_slowdowns. scenario must outlive this object.
  StolenSlices(const Scenario& scenario, std::size_t slowdown_index);

  /// Returns the slices in order, and nothing after the last.
  [[nodiscard]] std::optional<StolenSlice> draw_next_slice();

 private:
  const HostSlowdown& slowdown_;
  SeededRandom random_;
  double next_start_s_;
  double end_s_;
};

}  // namespace twinrender
