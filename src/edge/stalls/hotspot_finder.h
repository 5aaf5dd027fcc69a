#pragma once

#include "edge/stalls/stall_report_limiter.h"
#include "protocol/gap_statistics.h"

namespace twinrender {

/// Clusters the positions of a site's gaps. A cluster leaves the edge's memory only once its gaps recur, for several
/// sessions and more often than elsewhere at the site.
class HotspotFinder {
 public:
  explicit HotspotFinder(GeoPosition site_position) : projection_(site_position) {}

  void add_report(const ReportedStall& stall);
  /// Call it once per second.
  void finish_second();

  [[nodiscard]] bool is_in_hotspot(CoarsePosition position) const;
  /// Returns those with the most gaps, up to hotspots_per_site_max.
  [[nodiscard]] std::vector<Hotspot> get_hotspots() const;

 private:
  struct Cluster {
    PlanePosition center;
    GapStatistics statistics;
    /// The reports from elsewhere, except from hotspots, of the times when the cluster had players.
    GapStatistics baseline;
    int remaining_visit_s = 0;
    RecentReporters reporters;
    GapProfile profile;  ///< Empty unless the cluster is a hotspot.
  };

  void add_gap(const ReportedStall& stall, PlanePosition position);

  Projection projection_;
  /// As of finish_second(): the hotspots first, and then by descending number of gaps.
  std::vector<Cluster> clusters_;
};

}  // namespace twinrender
