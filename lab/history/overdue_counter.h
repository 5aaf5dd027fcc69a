#pragma once

#include "history/summary.h"
#include "scenario/scenario.h"

namespace twinrender {

/// Counts overdue handovers by sampling a player's true position and serving site twice a second.
class OverdueCounter {
 public:
  /// scenario must outlive the counter.
  explicit OverdueCounter(const Scenario& scenario);

  [[nodiscard]] std::uint64_t count_overdue_handovers(const PlayerSummary& player);

 private:
  struct Neighbor {
    double distance_m = 0;
    PlanePosition position;
  };

  [[nodiscard]] bool has_closer_site(PlanePosition position, std::size_t serving_site_index);

  const Scenario& scenario_;
  std::vector<PlanePosition> site_positions_;
  std::vector<std::vector<Neighbor>> neighbors_;  ///< By site index, nearest first. Filled on first use.
};

}  // namespace twinrender
