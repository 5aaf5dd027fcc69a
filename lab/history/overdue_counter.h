#pragma once

#include "history/summary.h"
#include "scenario/scenario.h"
#include "scenario/site_index.h"

namespace twinrender {

/// Counts overdue handovers by sampling a player's true position and serving site twice a second.
class OverdueCounter {
 public:
  /// scenario must outlive the counter.
  explicit OverdueCounter(const Scenario& scenario);

  [[nodiscard]] std::uint64_t count_overdue_handovers(const PlayerSummary& player);
  /// Counts the changes of the nearest site from the scenario's warmup_s on, which are the handovers that are due.
  [[nodiscard]] std::uint64_t count_nearest_site_changes(const ScenarioPlayer& route) const;

 private:
  struct Neighbor {
    double distance_m = 0;
    PlanePosition position;
  };

  [[nodiscard]] bool has_closer_site(PlanePosition position, std::size_t serving_site_index);

  const Scenario& scenario_;
  std::vector<PlanePosition> server_positions_;
  std::vector<PlanePosition> site_positions_;  ///< Without duplicates.
  SiteIndex site_index_;
  std::vector<std::vector<Neighbor>> neighbors_;  ///< By server index, nearest first. Filled on first use.
};

}  // namespace twinrender
